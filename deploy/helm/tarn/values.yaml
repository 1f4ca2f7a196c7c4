# An image whose entry point is the job, as made by the Dockerfile that `tarn new` writes. Required.
# Give each build a tag of its own, since only a changed value starts a rollout.
image: ""
imagePullPolicy: ""
imagePullSecrets: []
# The job's own arguments.
arguments: []

# All three are required.
kafka: ""
etcd: ""
checkpoints: ""

# A secret with the files that `tarn certs` makes: ca.crt, tls.crt, tls.key, admin-token, read-token and serve-token.
# Required, unless `settings.insecure` is true.
credentials: ""

tolerate: 1
parallelism: 4
# Any other setting of docs/configuration.md, such as `checkpoint-interval: 1m`.
# Pods serve plain HTTP, so either `encrypted-network` or `insecure` must be true: see docs/security.md.
settings: {}
# Secrets whose keys become variables, such as AWS_SECRET_ACCESS_KEY or TARN_KAFKA_OPTION.
secrets: []

# Pods listen on IPv4 and IPv6 alike. Make this false if the nodes' kernel has no IPv6 at all.
ipv6: true

# Runs no workers or coordinators. Gateways stay, and give the fallback.
suspended: false

serviceAccount:
  # Without this, pods use the existing account `name`, or else the namespace's default.
  create: false
  # One that is created has the release's name by default.
  name: ""
  # For example, eks.amazonaws.com/role-arn.
  annotations: {}

# These are for all pods. The same key under `workers`, `coordinators` or `gateways` replaces one for those pods.
podLabels: {}
podAnnotations: {}
nodeSelector: {}
tolerations: []
priorityClassName: ""
# It is added to the chart's own rule, which keeps two workers, or two coordinators, off one node.
affinity: {}
# By default, each kind of pod is spread over the zones where that is possible.
topologySpreadConstraints: []
# It is laid over the chart's own, which forbids root and has the runtime's default seccomp profile.
podSecurityContext: {}
# More variables, volumes and mounts, as in a pod: for a model, say, or for Kafka's certificates.
env: []
volumes: []
volumeMounts: []

workers:
  # Each needs a node of its own. With fewer than tolerate + 2, a restart leaves the job unprotected for a moment.
  count: 4
  # Tarn's budget. Leave the container some room above it.
  memory: 3GiB
  resources:
    requests: { cpu: 1, memory: 4Gi }
    limits: { memory: 4Gi }
  storage:
    # With a size, such as 100Gi, each worker claims a volume for its state. Without one it uses its node's own disk.
    size: ""
    storageClassName: ""
  # Long enough to copy one worker's state to the others, at `rebuild-rate`.
  terminationGracePeriodSeconds: 300
  # All the new workers start beside the old, which new code needs. See docs/kubernetes.md before you change this.
  rollingUpdate: { maxSurge: 100%, maxUnavailable: 0 }

coordinators:
  # With three, the job has a spare during a rollout too.
  count: 2
  resources:
    requests: { cpu: 250m, memory: 256Mi }
    limits: { memory: 512Mi }
  terminationGracePeriodSeconds: 10

# For a job that has `serve`. Callers use the service RELEASE-gateway.
gateways:
  count: 0
  # A secret with tls.crt and tls.key, with which gateways serve HTTPS.
  tls: ""
  service:
    type: ClusterIP
    port: 7070
    annotations: {}
  resources:
    requests: { cpu: 500m, memory: 256Mi }
    limits: { memory: 1Gi }
  # A gateway that is told to leave takes calls for two seconds and then awaits their deadlines, of up to a minute.
  terminationGracePeriodSeconds: 70
