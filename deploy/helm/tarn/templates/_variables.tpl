{{/* A process's settings, as its container's variables. It takes what "tarn.pod" takes. */}}
{{- define "tarn.variables" }}
{{- $values := .root.Values }}
{{- $isGateway := eq .role "gateway" }}
{{- if not (or $values.credentials $values.settings.insecure) }}
{{- fail "give `credentials`, or set `settings.insecure`" }}
{{- end }}
{{- if not (or (get $values.settings "encrypted-network") $values.settings.insecure) }}
{{- fail "HTTP is not encrypted; set `settings.encrypted-network` if the cluster encrypts traffic between pods, or `settings.insecure`" }}
{{- end }}

{{- $fields := dict "name" "metadata.name" "host" "spec.nodeName" "advertise" "status.podIP" }}
{{- /* Kubernetes copies this label from the node as it schedules the pod. */}}
{{- $fields = set $fields "zone" "metadata.labels['topology.kubernetes.io/zone']" }}
{{- range $name, $field := $fields }}
{{- if not (hasKey $values.settings $name) }}
- name: TARN_{{ upper $name }}
  valueFrom: { fieldRef: { fieldPath: {{ quote $field }} } }
{{- end }}
{{- end }}

{{- with $values.credentials }}
{{- $tokens := dict "ADMIN_TOKEN" "admin-token" "READ_TOKEN" "read-token" }}
{{- range $name, $key := $isGateway | ternary (dict "SERVE_TOKEN" "serve-token") (dict "TOKEN" "admin-token") | merge $tokens }}
- name: TARN_{{ $name }}
  valueFrom: { secretKeyRef: { name: {{ quote $values.credentials }}, key: {{ $key }} } }
{{- end }}
{{- end }}

{{- $any := eq (toString $values.ipv6) "false" | ternary "0.0.0.0" "[::]" }}
{{- $settings := dict "http" (print $any ":7070") "dir" "/data" "memory" $values.workers.memory "workers" $values.workers.count }}
{{- $settings = merge $settings (pick $values "tolerate" "parallelism") }}
{{- range list "kafka" "etcd" "checkpoints" }}
{{- $settings = set $settings . (required (printf "give `%s`" .) (get $values .)) }}
{{- end }}
{{- if not $isGateway }}
{{- $settings = merge $settings (dict "listen" (print $any ":7080") "rollout" true) }}
{{- if $values.credentials }}
{{- $settings = set $settings "tls" "/credentials" }}
{{- end }}
{{- else if $values.gateways.tls }}
{{- $settings = set $settings "gateway-tls" "/gateway-tls" }}
{{- end }}
{{- range $name, $value := mergeOverwrite $settings $values.settings }}
- name: TARN_{{ $name | upper | replace "-" "_" }}
  value: {{ $value | toString | quote }}
{{- end }}
{{- end }}
