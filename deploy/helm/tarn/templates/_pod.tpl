{{/* Each of these takes (dict "root" $ "role" ROLE), where ROLE is "worker", "coordinator" or "gateway". */}}

{{- define "tarn.labels" -}}
app.kubernetes.io/name: tarn
app.kubernetes.io/instance: {{ .root.Release.Name }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{- define "tarn.pod" -}}
{{- $values := .root.Values }}
{{- /* The values for all pods, but for those that this role has of its own. */}}
{{- $own := deepCopy $values }}
{{- range $key, $value := get $values (printf "%ss" .role) }}
{{- $own = set $own $key $value }}
{{- end }}
{{- $https := and (eq .role "gateway") $own.tls }}
{{- $labels := include "tarn.labels" . | fromYaml }}
{{- /* A rollout's new pods may share nodes with the old ones, and are spread without regard to them. */}}
{{- $fellows := dict "labelSelector" (dict "matchLabels" $labels) "matchLabelKeys" (list "pod-template-hash") -}}
metadata:
  labels: {{- merge (dict) $labels ($own.podLabels | default dict) | toYaml | nindent 4 }}
  {{- with $own.podAnnotations }}
  annotations: {{- toYaml . | nindent 4 }}
  {{- end }}
spec:
  # Otherwise a service whose name starts with "tarn" would add variables that look like settings.
  enableServiceLinks: false
  automountServiceAccountToken: false
  {{- with ($values.serviceAccount).name | default (and ($values.serviceAccount).create .root.Release.Name) }}
  serviceAccountName: {{ quote . }}
  {{- end }}
  {{- range $key, $value := pick $own "imagePullSecrets" "nodeSelector" "priorityClassName" "terminationGracePeriodSeconds" "tolerations" }}
  {{- if $value }}
  {{- dict $key $value | toYaml | nindent 2 }}
  {{- end }}
  {{- end }}
  {{- $security := dict "runAsNonRoot" true "seccompProfile" (dict "type" "RuntimeDefault") }}
  {{- if ($own.storage).size }}
  {{- /* Without a group, only root could write to a claimed volume. */}}
  {{- $security = set $security "fsGroup" 10001 }}
  {{- end }}
  securityContext: {{- $own.podSecurityContext | default dict | mergeOverwrite $security | toYaml | nindent 4 }}
  {{- $affinity := $own.affinity | default dict | deepCopy }}
  {{- $onNodes := merge (dict "topologyKey" "kubernetes.io/hostname") $fellows }}
  {{- $evenly := dict "maxSkew" 1 "whenUnsatisfiable" "ScheduleAnyway" }}
  {{- $spread := list (merge (dict "topologyKey" "topology.kubernetes.io/zone") $evenly $fellows) }}
  {{- if eq .role "gateway" }}
  {{- $spread = append $spread (merge $onNodes $evenly) }}
  {{- else }}
  {{- $rules := "requiredDuringSchedulingIgnoredDuringExecution" }}
  {{- $apart := append (dig "podAntiAffinity" $rules list $affinity) $onNodes }}
  {{- $affinity = mergeOverwrite $affinity (dict "podAntiAffinity" (dict $rules $apart)) }}
  {{- end }}
  affinity: {{- toYaml $affinity | nindent 4 }}
  topologySpreadConstraints: {{- $own.topologySpreadConstraints | default $spread | toYaml | nindent 4 }}
  containers:
    - name: {{ .role }}
      image: {{ required "give the job's image as `image`" $values.image | quote }}
      {{- with $values.imagePullPolicy }}
      imagePullPolicy: {{ . }}
      {{- end }}
      args: {{ append $values.arguments .role | toStrings | toJson }}
      env:
        {{- include "tarn.variables" . | trim | nindent 8 }}
        {{- with $own.env }}
        {{- toYaml . | nindent 8 }}
        {{- end }}
      {{- with $values.secrets }}
      envFrom:
        {{- range . }}
        - secretRef: { name: {{ quote . }} }
        {{- end }}
      {{- end }}
      ports:
        - { name: http, containerPort: 7070 }
      {{- $scheme := $https | empty | ternary "HTTP" "HTTPS" }}
      # A new version's process opens no port while it waits for its turn, however long that takes.
      startupProbe:
        httpGet: { path: /healthz, port: http, scheme: {{ $scheme }} }
        periodSeconds: 1
        failureThreshold: 2000000000
      readinessProbe:
        httpGet: { path: /readyz, port: http, scheme: {{ $scheme }} }
        periodSeconds: 2
      livenessProbe:
        httpGet: { path: /healthz, port: http, scheme: {{ $scheme }} }
        timeoutSeconds: 10
      # A refused process says why in its last line, which `kubectl describe pod` then shows.
      terminationMessagePolicy: FallbackToLogsOnError
      resources: {{- toYaml $own.resources | nindent 8 }}
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: { drop: [ALL] }
      volumeMounts:
        - { name: data, mountPath: /data }
        - { name: tmp, mountPath: /tmp }
        {{- if and $values.credentials (ne .role "gateway") }}
        - { name: credentials, mountPath: /credentials, readOnly: true }
        {{- end }}
        {{- if $https }}
        - { name: gateway-tls, mountPath: /gateway-tls, readOnly: true }
        {{- end }}
        {{- with $own.volumeMounts }}
        {{- toYaml . | nindent 8 }}
        {{- end }}
  volumes:
    # It goes with the pod, since standbys and the checkpoint have all that is in it.
    - name: data
      {{- if ($own.storage).size }}
      ephemeral:
        volumeClaimTemplate:
          spec:
            accessModes: [ReadWriteOnce]
            resources: { requests: { storage: {{ quote $own.storage.size }} } }
            {{- with $own.storage.storageClassName }}
            storageClassName: {{ quote . }}
            {{- end }}
      {{- else if ($own.storage).storageClassName }}
      {{- fail "`workers.storage.storageClassName` needs `workers.storage.size`, such as 100Gi" }}
      {{- else }}
      emptyDir: {}
      {{- end }}
    - { name: tmp, emptyDir: {} }
    {{- if and $values.credentials (ne .role "gateway") }}
    - { name: credentials, secret: { secretName: {{ quote $values.credentials }} } }
    {{- end }}
    {{- with $https }}
    - { name: gateway-tls, secret: { secretName: {{ quote . }} } }
    {{- end }}
    {{- with $own.volumes }}
    {{- toYaml . | nindent 4 }}
    {{- end }}
{{- end }}
