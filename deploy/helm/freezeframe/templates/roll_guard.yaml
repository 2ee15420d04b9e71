{{- /* The chart has no say in a rollback, a restart by kubectl or a sync by Argo CD. The API server does. _guards.tpl says what it refuses. */}}
{{- if and .Values.nodes.guardRolls (semverCompare ">=1.30.0-0" .Capabilities.KubeVersion.Version) }}
{{- $set := print .Release.Name "-node" }}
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
  matchConditions:
    - {name: rolls, expression: object.spec.template != oldObject.spec.template}
  variables:
    - {name: running, expression: oldObject}
  {{- include "freezeframe.rollMayBegin" . | nindent 2 }}
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  policyName: {{ $name }}
  validationActions: [Deny]
---
# By the time that a rollback reaches the set, Helm has taken the edges back. Its first step is to store the new revision in
# a Secret, so refusing that changes nothing. The revision's content is compressed, and cannot be judged.
#
# This policy and its binding outlive the release. An API server stops watching a kind of parameter for good once no binding
# names it (Kubernetes' issue 130887), and would then judge a later install by a stale set. Without the set they refuse nothing.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: rollback.{{ $name }}
  labels: {{- $labels | nindent 4 }}
  annotations: {helm.sh/resource-policy: keep}
spec:
  failurePolicy: Fail
  paramKind: {apiVersion: apps/v1, kind: StatefulSet}
  matchConstraints:
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], resources: [secrets], operations: [CREATE]}
    namespaceSelector:
      matchLabels: {kubernetes.io/metadata.name: {{ .Release.Namespace | quote }}}
    objectSelector:
      matchLabels: {owner: helm, name: {{ .Release.Name | quote }}, status: pending-rollback}
  variables:
    - {name: running, expression: params}
  {{- include "freezeframe.rollMayBegin" . | nindent 2 }}
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: rollback.{{ $name }}
  labels: {{- $labels | nindent 4 }}
  annotations: {helm.sh/resource-policy: keep}
spec:
  policyName: rollback.{{ $name }}
  paramRef: {name: {{ $set }}, namespace: {{ .Release.Namespace | quote }}, parameterNotFoundAction: Allow}
  validationActions: [Deny]
{{- end }}
