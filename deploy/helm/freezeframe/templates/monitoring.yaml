{{- with .Values.monitoring }}
{{- if .enabled }}
{{- $labels := merge (include "freezeframe.labels" (list $ "monitoring") | fromYaml) .labels }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ $.Release.Name }}
  labels: {{ toJson $labels }}
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: freezeframe, app.kubernetes.io/instance: {{ $.Release.Name | quote }}}
  # The alerts know the processes as the job "freezeframe".
  jobLabel: app.kubernetes.io/name
  podTargetLabels: [app.kubernetes.io/instance, app.kubernetes.io/component]
  podMetricsEndpoints:
    - port: api
      # The alerts take rates over a minute, which needs several samples in it.
      interval: 15s
      scheme: {{ include "freezeframe.scheme" $ }}
      authorization:
        credentials: {name: {{ .keySecret | quote }}, key: key}
      {{- if not $.Values.behindProxy }}
      tlsConfig:
        serverName: {{ include "freezeframe.nodesDomain" $ }}
        ca:
          secret: {name: {{ $.Values.tlsSecret | quote }}, key: ca.crt}
      {{- end }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ $.Release.Name }}
  labels: {{ toJson $labels }}
spec:
  {{- $.Files.Get "alerts.yaml" | nindent 2 }}
    - name: freezeframe-pods
      rules:
        # A pod that cannot be scheduled, or has no image, is no target, so no other alert would name it.
        - alert: FreezeframeNodeMissing
          expr: >-
            (count(up{job="freezeframe", namespace={{ quote $.Release.Namespace }}, app_kubernetes_io_instance={{ quote $.Release.Name }},
            app_kubernetes_io_component="node"}) or vector(0)) < {{ int $.Values.nodes.replicas }}
          for: 5m
          labels: {severity: page}
          annotations:
            summary: "Only {{ "{{ $value }}" }} of {{ int $.Values.nodes.replicas }} nodes have a running pod. kubectl describe pod says why."
{{- end }}
{{- end }}
