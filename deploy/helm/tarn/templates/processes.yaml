{{- if le (int .Values.workers.count) (int .Values.tolerate) }}
{{- fail "workers.count must be more than tolerate" }}
{{- end }}
{{- range list "worker" "coordinator" (and (int (.Values.gateways).count) "gateway") | compact }}
{{- $it := dict "root" $ "role" . }}
{{- $name := printf "%s-%s" $.Release.Name . }}
{{- $own := get $.Values (printf "%ss" .) }}
{{- /*
A Deployment starts the new pods beside the old, and removes the old once the new have taken over and are ready.
Coordinators are a StatefulSet for its names. It replaces the last of them, which takes over from the others. A lone
coordinator has no other, so it too needs a new pod beside it.
*/}}
{{- $isStateful := and (eq . "coordinator") (gt (int $own.count) 1) }}
---
apiVersion: apps/v1
kind: {{ $isStateful | ternary "StatefulSet" "Deployment" }}
metadata:
  name: {{ $name }}
  labels: {{- include "tarn.labels" $it | nindent 4 }}
spec:
  replicas: {{ if and $.Values.suspended (ne . "gateway") }}0{{ else }}{{ $own.count }}{{ end }}
  {{- if $isStateful }}
  serviceName: {{ $name }}
  podManagementPolicy: Parallel
  {{- else }}
  strategy:
    rollingUpdate: {{- $own.rollingUpdate | default (dict "maxSurge" "100%" "maxUnavailable" 0) | toYaml | nindent 6 }}
  {{- end }}
  selector:
    matchLabels: {{- include "tarn.labels" $it | nindent 6 }}
  template: {{- include "tarn.pod" $it | nindent 4 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- include "tarn.labels" $it | nindent 4 }}
  {{- with ($own.service).annotations }}
  annotations: {{- toYaml . | nindent 4 }}
  {{- end }}
spec:
  {{- if eq . "gateway" }}
  type: {{ ($own.service).type | default "ClusterIP" }}
  {{- else }}
  clusterIP: None
  {{- end }}
  ipFamilyPolicy: PreferDualStack
  selector: {{- include "tarn.labels" $it | nindent 4 }}
  ports:
    - { name: {{ if $own.tls }}https{{ else }}http{{ end }}, port: {{ ($own.service).port | default 7070 }}, targetPort: 7070 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- include "tarn.labels" $it | nindent 4 }}
spec:
  maxUnavailable: 1
  # A pod that was refused, or is still waiting for its turn, must not hold up a drain.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- include "tarn.labels" $it | nindent 6 }}
{{- end }}
