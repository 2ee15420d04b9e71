{{- /* A Parallel set replaces its highest pod whatever the state of the others, and no disruption budget applies to that.
So no roll may begin while some nodes are down, unless the set's annotation says that it is their repair. That annotation
names one generation, so that it lets no later roll through. */}}
{{- $set := print .Release.Name "-node" }}
{{- $pod := sha256sum (include "freezeframe.nodePod" .) }}
{{- $refusal := printf "not all nodes are ready, and this change may stop another, which leaves shards without a majority. Wait for them, or if it is their repair, accept that with: kubectl -n %s annotate --overwrite statefulset %s freezeframe/repair=" .Release.Namespace $set }}
{{- $running := lookup "apps/v1" "StatefulSet" .Release.Namespace $set }}
{{- $ready := dig "status" "readyReplicas" 0 $running | int }}
{{- $wanted := dig "spec" "replicas" 0 $running | int }}
{{- $generation := dig "metadata" "generation" 0 $running | toString }}
{{- $rolls := ne $pod (dig "metadata" "annotations" "freezeframe/pod" "" $running) }}
{{- $repairs := eq $generation (dig "metadata" "annotations" "freezeframe/repair" "" $running) }}
{{- if and $rolls (gt $ready 0) (lt $ready $wanted) (not $repairs) }}
{{- fail (print $refusal $generation) }}
{{- end }}

{{- /* The chart has no say in a rollback, a restart by kubectl or a sync by Argo CD. The API server does. */}}
{{- if and .Values.nodes.guardRolls (semverCompare ">=1.30.0-0" .Capabilities.KubeVersion.Version) }}
{{- $name := print $set "." .Release.Namespace }}
{{- $labels := include "freezeframe.labels" (list . "node") }}
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  failurePolicy: Fail
  matchConstraints:
    resourceRules:
      - {apiGroups: [apps], apiVersions: [v1], resources: [statefulsets], resourceNames: [{{ $set }}], operations: [UPDATE]}
    namespaceSelector:
      matchLabels: {kubernetes.io/metadata.name: {{ .Release.Namespace | quote }}}
  variables:
    # A roll that is stuck at its first node may be undone, as the next roll begins with that same node.
    - name: stuckAtFirst
      expression: >-
        oldObject.status.?currentRevision != oldObject.status.?updateRevision && oldObject.status.?updatedReplicas.orValue(0) == 1 &&
        oldObject.status.?currentReplicas.orValue(0) == oldObject.spec.replicas - 1
  validations:
    - expression: >-
        object.spec.template == oldObject.spec.template || variables.stuckAtFirst ||
        oldObject.status.?readyReplicas.orValue(0) == 0 || oldObject.status.readyReplicas >= oldObject.spec.replicas ||
        oldObject.metadata.?annotations[?'freezeframe/repair'].orValue('') == string(oldObject.metadata.generation)
      messageExpression: {{ printf "'%s' + string(oldObject.metadata.generation) + ' (a refused helm rollback is half done: finish it by naming the revision to go back to)'" $refusal | quote }}
      reason: Forbidden
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  policyName: {{ $name }}
  validationActions: [Deny]
{{- end }}
