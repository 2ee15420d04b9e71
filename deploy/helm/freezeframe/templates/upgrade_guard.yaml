{{- /* These refuse an upgrade before Helm has applied any of it. _guards.tpl says why. */}}
{{- $set := print .Release.Name "-node" }}
{{- $running := lookup "apps/v1" "StatefulSet" .Release.Namespace $set }}
{{- $ready := dig "status" "readyReplicas" 0 $running | int }}
{{- $wanted := dig "spec" "replicas" 0 $running | int }}
{{- $generation := dig "metadata" "generation" 0 $running | toString }}
{{- $rolls := ne (sha256sum (include "freezeframe.nodePod" .)) (dig "metadata" "annotations" "freezeframe/pod" "" $running) }}
{{- $repairs := eq $generation (dig "metadata" "annotations" "freezeframe/repair" "" $running) }}
{{- if and $rolls (gt $ready 0) (lt $ready $wanted) (not $repairs) }}
{{- fail (print (include "freezeframe.refusal" .) $generation) }}
{{- end }}

{{- /* A node that has been removed is never ready, so one that is ready still holds copies. */}}
{{- range $i := untilStep (int .Values.nodes.replicas) $wanted 1 }}
{{- $name := print $set "-" $i }}
{{- range dig "status" "conditions" list (lookup "v1" "Pod" $.Release.Namespace $name) }}
{{- if and (eq .type "Ready") (eq .status "True") }}
{{- fail (printf "%s is still a member. Before you lower nodes.replicas, run: freezeframe member remove %s.%s:7700" $name $name (include "freezeframe.nodesDomain" $)) }}
{{- end }}
{{- end }}
{{- end }}
