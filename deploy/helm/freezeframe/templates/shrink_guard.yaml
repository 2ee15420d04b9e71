{{- /* A rollback, Argo CD and kubectl can lower the set's replicas without the chart, and a Parallel set then stops all its surplus pods at once.
A node that has been removed is never ready, so one that is ready still holds copies. */}}
{{- if and .Values.nodes.guardRolls (semverCompare ">=1.30.0-0" .Capabilities.KubeVersion.Version) }}
{{- $set := print .Release.Name "-node" }}
{{- $name := print $set "." .Release.Namespace }}
{{- $labels := include "freezeframe.labels" (list . "node") }}
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: shrink.{{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  failurePolicy: Fail
  matchConstraints:
    resourceRules:
      - {apiGroups: [apps], apiVersions: [v1], resources: [statefulsets], resourceNames: [{{ $set }}], operations: [UPDATE]}
    namespaceSelector:
      matchLabels: {kubernetes.io/metadata.name: {{ .Release.Namespace | quote }}}
  matchConditions:
    # With no replicas the whole cluster stops, which nobody asks for by mistake.
    - {name: shrinks, expression: object.spec.replicas > 0 && object.spec.replicas < oldObject.spec.replicas}
  validations:
    - expression: oldObject.status.?readyReplicas.orValue(0) <= object.spec.replicas
      messageExpression: >-
        'this would stop nodes that are still members, and leave shards without a majority. Keep nodes.replicas at ' +
        string(oldObject.spec.replicas) + ', or first remove the last nodes with: freezeframe member remove'
      reason: Forbidden
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: shrink.{{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  policyName: shrink.{{ $name }}
  validationActions: [Deny]
---
# The set shows only how many nodes are ready, and "kubectl scale" passes it by. So a surplus pod is also kept for as long as it is ready.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: members.{{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  failurePolicy: Fail
  paramKind: {apiVersion: apps/v1, kind: StatefulSet}
  matchConstraints:
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [DELETE]}
    namespaceSelector:
      matchLabels: {kubernetes.io/metadata.name: {{ .Release.Namespace | quote }}}
    objectSelector:
      matchLabels: {{- $labels | nindent 8 }}
  variables:
    - name: surplus
      expression: params.spec.replicas > 0 && int(oldObject.metadata.?labels[?'apps.kubernetes.io/pod-index'].orValue('0')) >= params.spec.replicas
    - name: ready
      expression: oldObject.status.?conditions.orValue([]).exists(c, c.type == 'Ready' && c.status == 'True')
    - name: goesAnyway
      expression: has(oldObject.metadata.deletionTimestamp) || has(params.metadata.deletionTimestamp)
  validations:
    - expression: "!(variables.surplus && variables.ready) || variables.goesAnyway"
      messageExpression: >-
        oldObject.metadata.name + ' is still a member. Raise nodes.replicas again, or remove it with: freezeframe member remove'
      reason: Forbidden
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: members.{{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  policyName: members.{{ $name }}
  paramRef: {name: {{ $set }}, namespace: {{ .Release.Namespace | quote }}, parameterNotFoundAction: Allow}
  validationActions: [Deny]
{{- end }}
