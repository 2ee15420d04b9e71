{{- define "freezeframe.nodePod" }}
{{- $nodes := .Values.nodes }}
{{- $labels := include "freezeframe.labels" (list . "node") -}}
metadata:
  labels: {{- $labels | nindent 4 }}
spec:
  {{- include "freezeframe.pod" (list . "node") | nindent 2 }}
  serviceAccountName: {{ .Release.Name }}-node
  terminationGracePeriodSeconds: 60
  {{- if $nodes.zones }}
  topologySpreadConstraints:
    - topologyKey: topology.kubernetes.io/zone
      maxSkew: 1
      whenUnsatisfiable: DoNotSchedule
      labelSelector:
        matchLabels: {{- $labels | nindent 10 }}
  {{- end }}
  {{- if $nodes.onePerMachine }}
  affinity:
    podAntiAffinity:
      requiredDuringSchedulingIgnoredDuringExecution:
        - topologyKey: kubernetes.io/hostname
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
  {{- end }}
  containers:
    - {{- include "freezeframe.container" (list . "node") | nindent 6 }}
        - {name: data, mountPath: /var/lib/freezeframe}
        - {name: audit, mountPath: /var/log/freezeframe}
      args:
        - node
        # A new volume may hold lost+found, so the node gets a directory of its own in it.
        - --data=/var/lib/freezeframe/node
        - --audit-log=/var/log/freezeframe/$(POD).audit.jsonl
        - --peer-address=$(POD).{{ include "freezeframe.nodesDomain" . }}:7700
        - --peer-listen=:7700
        - --peers=$(PEERS)
        {{- if $nodes.zones }}
        - --zone=$(ZONE)
        {{- end }}
        {{- include "freezeframe.servingArgs" . | nindent 8 }}
        {{- range $nodes.args }}
        - {{ quote . }}
        {{- end }}
      env:
        - name: POD
          valueFrom: {fieldRef: {fieldPath: metadata.name}}
        - name: PEERS
          valueFrom: {configMapKeyRef: {name: {{ .Release.Name }}-nodes, key: peers}}
        - name: ZONE
          valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
        {{- range $nodes.env }}
        - {{ toJson . }}
        {{- end }}
      ports:
        - {name: api, containerPort: 7400}
        - {name: peer, containerPort: 7700}
      resources: {{ toJson $nodes.resources }}
      {{- include "freezeframe.probes" . | nindent 6 }}
{{- end }}
