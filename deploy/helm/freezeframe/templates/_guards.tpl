{{/* A Parallel set replaces its highest pod whatever the state of the others, and no disruption budget applies to that.
So no roll may begin while some nodes are down, unless the set's annotation says that it is their repair. That annotation
names one generation, so that it lets no later roll through. */}}

{{/* The set's generation must follow this. */}}
{{- define "freezeframe.refusal" -}}
not all nodes are ready, and this change may stop another, which leaves shards without a majority. Wait for them, or if it is their repair, accept that with: kubectl -n {{ .Release.Namespace }} annotate --overwrite statefulset {{ .Release.Name }}-node freezeframe/repair=
{{- end }}

{{/* The end of an admission policy that has the running set in its variable "running". */}}
{{- define "freezeframe.rollMayBegin" }}
  - name: ready
    expression: variables.running.status.?readyReplicas.orValue(0)
  - name: allOrNoneReady
    expression: variables.ready == 0 || variables.ready >= variables.running.spec.replicas
  # The next roll begins with that same node, and goes on only once it is ready. So it stops no second one.
  - name: onlyTheRollsFirstNodeIsDown
    expression: >-
      variables.running.status.?currentRevision != variables.running.status.?updateRevision &&
      variables.running.status.?updatedReplicas.orValue(0) == 1 &&
      variables.running.status.?currentReplicas.orValue(0) == variables.running.spec.replicas - 1 &&
      variables.ready == variables.running.spec.replicas - 1
  - name: generation
    expression: string(variables.running.metadata.generation)
  - name: repairs
    expression: variables.running.metadata.?annotations[?'freezeframe/repair'].orValue('') == variables.generation
validations:
  - expression: variables.allOrNoneReady || variables.onlyTheRollsFirstNodeIsDown || variables.repairs
    messageExpression: {{ printf "'%s' + variables.generation" (include "freezeframe.refusal" .) | quote }}
    reason: Forbidden
{{- end }}
