{{- if le (int .Values.workers.count) (int .Values.tolerate) }}
{{- fail "workers.count must be more than tolerate" }}
{{- end }}
{{- range list "worker" "coordinator" }}
{{- $it := dict "root" $ "role" . }}
{{- $name := printf "%s-%s" $.Release.Name . }}
---
# A StatefulSet for its names alone: a process that comes back under its name replaces its predecessor at once.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "tarn.labels" $it | nindent 4 }}
spec:
  serviceName: {{ $name }}
  replicas: {{ if $.Values.suspended }}0{{ else }}{{ (get $.Values (printf "%ss" .)).count }}{{ end }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "tarn.labels" $it | nindent 6 }}
  template: {{- include "tarn.pod" $it | nindent 4 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- include "tarn.labels" $it | nindent 4 }}
spec:
  clusterIP: None
  selector: {{- include "tarn.labels" $it | nindent 4 }}
  ports:
    - { name: http, port: 7070 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- include "tarn.labels" $it | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "tarn.labels" $it | nindent 6 }}
{{- end }}
