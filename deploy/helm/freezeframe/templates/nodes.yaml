{{- $nodes := .Values.nodes }}
{{- $labels := include "freezeframe.labels" (list . "node") }}
{{- if and $nodes.zones (gt (int $nodes.replicas) 3) (semverCompare "<1.35.0-0" .Capabilities.KubeVersion.Version) }}
{{- fail "before Kubernetes 1.35 a pod is not told its zone, so with more than three nodes one zone could hold a shard's majority; set nodes.zones=false to accept that" }}
{{- end }}
{{- $pod := include "freezeframe.nodePod" . }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}-node
  labels: {{- $labels | nindent 4 }}
  annotations: {{ toJson $nodes.serviceAccountAnnotations }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  # No node is ready until it has found the others.
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: api, port: 7400}
    - {name: peer, port: 7700}
---
# The list is kept out of the pods' template, so that adding or removing a node restarts no other. A member knows the others from its disk.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- $labels | nindent 4 }}
data:
  peers: {{ include "freezeframe.peers" (list . $nodes.replicas) }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-node
  labels: {{- $labels | nindent 4 }}
spec:
  # Any two nodes may share a shard, which needs two of its three copies.
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-node
  labels: {{- $labels | nindent 4 }}
  annotations: {freezeframe/pod: {{ sha256sum $pod | quote }}}
spec:
  serviceName: {{ .Release.Name }}-nodes
  replicas: {{ int $nodes.replicas }}
  # Started in order, the second node would wait for the first to be ready, which needs the second. Updates still go one at a time.
  podManagementPolicy: Parallel
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Retain, whenScaled: Retain}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    {{- $pod | nindent 4 }}
  # A restore repeats the erasures from the audit logs, so those must outlive both the pod and its data.
  volumeClaimTemplates:
    {{- range $name := list "data" "audit" }}
    {{- $volume := index $nodes $name }}
    - apiVersion: v1
      kind: PersistentVolumeClaim
      metadata: {name: {{ $name }}}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ $volume.size | quote }}}}
        {{- with $volume.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
    {{- end }}
