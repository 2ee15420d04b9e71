# docs/kubernetes.md leads through these.

# The image that scripts/release makes, where you have pushed it: registry.example.com/freezeframe:5.0.0.
image: ""
imagePullSecrets: []

# A Secret with keys.json and keys.edge.json. Edges see only the second.
keysSecret: freezeframe-keys

# A Secret with tls.crt, tls.key and ca.crt. The certificate must name RELEASE-nodes.NAMESPACE.svc, at which init calls.
tlsSecret: freezeframe-tls
# Serves plain HTTP, and needs no certificate. Off, as keys then cross the pod network in the clear.
# Turn it on where a mesh encrypts that network. See journal/kubernetes.md.
behindProxy: false

# Founds the cluster at the first install. Turn it off to restore a backup instead.
init: true

# For nodes and edges alike, such as --origins=https://app.example.com, or a volume with the OpenID Connect secret.
args: []
volumes: []
volumeMounts: []

nodes:
  # In place of the image above, so that an upgrade can take the nodes first.
  image: ""
  # Remove a node with "freezeframe member" before you lower this.
  replicas: 3
  # Refuses any roll while a node is not ready, from Kubernetes 1.30 on. Turn it off if you may not make a ValidatingAdmissionPolicy.
  guardRolls: true
  # Spreads the nodes evenly over zones. Turn it off if the machines have no label topology.kubernetes.io/zone.
  zones: true
  # Turn it off only for a trial: a machine with two nodes can take a shard's majority with it.
  onePerMachine: true
  args: []
  env: []
  # Such as eks.amazonaws.com/role-arn, for an archive in S3.
  serviceAccountAnnotations: {}
  # An empty class is the cluster's default. Kubernetes lets neither be changed by an upgrade.
  data: {size: 100Gi, storageClass: ""}
  audit: {size: 10Gi, storageClass: ""}
  resources:
    requests: {cpu: "2", memory: 8Gi}
    limits: {memory: 8Gi}
  nodeSelector: {}
  tolerations: []

edges:
  minReplicas: 2
  maxReplicas: 20
  # Edges are added above this percentage of the CPU or memory that they request.
  utilization: 60
  # An edge refuses further streams, where it would otherwise run out of memory. Change it and the resources together.
  maxConnections: 40000
  # The requests are what a full edge uses, so that others are added before it refuses. The limit is for its backlog in an outage.
  resources:
    requests: {cpu: 400m, memory: 600Mi}
    limits: {memory: 2Gi}
  # How long a stopping edge goes on serving, while the load balancer takes it out.
  shutdownDelaySeconds: 5
  args: []
  env: []
  nodeSelector: {}
  tolerations: []

# The edges' Service, for clients, the backend and agents.
service:
  type: ClusterIP
  port: 7400
  annotations: {}

monitoring:
  # Adds a PodMonitor and the alerts. Off, as they need the Prometheus Operator's resource types. Turn it on if you run that.
  enabled: false
  # A Secret whose entry "key" is what "freezeframe keys show monitor" prints.
  keySecret: freezeframe-monitor
  # Those by which your Prometheus picks its monitors and rules, such as release: kube-prometheus-stack.
  labels: {}
