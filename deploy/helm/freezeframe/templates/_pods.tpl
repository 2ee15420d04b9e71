{{/* The templates that take a list get the chart's context, and then "node", "edge", "init" or "monitoring". */}}

{{- define "freezeframe.labels" -}}
app.kubernetes.io/name: freezeframe
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* A node's peer address is its name in the cluster, so this must never change. */}}
{{- define "freezeframe.nodesDomain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc
{{- end }}

{{/* The peer addresses of so many nodes. */}}
{{- define "freezeframe.peers" -}}
{{- $root := first . }}
{{- range $i := until (int (last .)) }}
{{- if $i }},{{ end }}{{ $root.Release.Name }}-node-{{ $i }}.{{ include "freezeframe.nodesDomain" $root }}:7700
{{- end }}
{{- end }}

{{- define "freezeframe.pod" -}}
{{- $values := (first .).Values }}
{{- $role := last . }}
{{- $placed := ternary $values.edges $values.nodes (eq $role "edge") -}}
automountServiceAccountToken: false
# Every flag is also read from a variable FREEZEFRAME_*, and Kubernetes would make such variables for a Service of that name.
enableServiceLinks: false
imagePullSecrets: {{ toJson $values.imagePullSecrets }}
nodeSelector: {{ toJson $placed.nodeSelector }}
tolerations: {{ toJson $placed.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
volumes:
  - name: keys
    secret:
      secretName: {{ $values.keysSecret | quote }}
      defaultMode: 288 # 0440
      items:
        - {key: {{ ternary "keys.edge.json" "keys.json" (eq $role "edge") }}, path: keys.json}
  {{- if not $values.behindProxy }}
  - name: tls
    secret: {secretName: {{ $values.tlsSecret | quote }}, defaultMode: 288}
  {{- end }}
  {{- range $values.volumes }}
  - {{ toJson . }}
  {{- end }}
{{- end }}

{{/* This ends with the mounts, so that a node can add its own. */}}
{{- define "freezeframe.container" }}
{{- $values := (first .).Values }}
{{- $image := required "set image to where you have pushed the release's image" $values.image -}}
name: freezeframe
image: {{ ternary $values.nodes.image "" (eq (last .) "node") | default $image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: keys, mountPath: /etc/freezeframe/keys, readOnly: true}
  {{- if not $values.behindProxy }}
  - {name: tls, mountPath: /etc/freezeframe/tls, readOnly: true}
  {{- end }}
  {{- range $values.volumeMounts }}
  - {{ toJson . }}
  {{- end }}
{{- end }}

{{- define "freezeframe.servingArgs" -}}
- --keys=/etc/freezeframe/keys/keys.json
- --listen=:7400
- --log-format=json
{{- if .Values.behindProxy }}
- --behind-proxy
{{- else }}
- --tls-cert=/etc/freezeframe/tls/tls.crt
- --tls-key=/etc/freezeframe/tls/tls.key
{{- end }}
{{- range .Values.args }}
- {{ quote . }}
{{- end }}
{{- end }}

{{- define "freezeframe.scheme" -}}
{{ ternary "http" "https" .Values.behindProxy }}
{{- end }}

{{/* /livez does not depend on the cluster, so a process that waits for its peers is not restarted. */}}
{{- define "freezeframe.probes" -}}
{{- $scheme := include "freezeframe.scheme" . | upper -}}
livenessProbe:
  httpGet: {path: /livez, port: api, scheme: {{ $scheme }}}
  timeoutSeconds: 5
  periodSeconds: 10
  failureThreshold: 6
readinessProbe:
  httpGet: {path: /readyz, port: api, scheme: {{ $scheme }}}
  timeoutSeconds: 2
  periodSeconds: 2
  failureThreshold: 3
{{- end }}
