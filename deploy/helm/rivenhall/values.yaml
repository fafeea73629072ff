image:
  # Build it from ../Dockerfile.
  repository: rivenhall
  # The default is the chart's appVersion.
  tag: ""
  pullSecrets: []

# Entry i runs in pod RELEASE-i. Append, replace or remove the last; never move an ID to another index.
nodes: []
#  - id: 5
#    keySecret: RELEASE-node-5-key  # the default; has signing.key
#    tlsSecret: RELEASE-node-5-tls  # the default; of type kubernetes.io/tls
#    settings: ""                   # overrides `settings` below
#    arguments: []                  # --restored, --rejoin or --adopt-archive, from its next start on
#    serviceAnnotations: {}         # for its peer Service, such as a static address

# The firm's files, passed with --set-file at every upgrade. Nodes reload them without a restart.
committee: ""
clients: ""
# encryption.toml, for private messages.
encryption: ""

# TOML for every node.toml, such as 'consumers = ["ledger"]'. A change restarts the pods in turn.
# The chart sets node_id, [listen], and the paths of the files and of the data directory.
settings: ""

# Passes --bootstrap, which a new committee needs. With it, the loss of every firm's volumes would
# start a new history.
bootstrap: true

# limits.memory is also the node's memory_limit. `rivenhall capacity` sizes it and the volume.
resources:
  requests:
    cpu: "2"
  limits:
    memory: 2Gi

storage:
  size: 100Gi
  # The default is the cluster's default class. Its volumes must honour fdatasync.
  className: ""

ports:
  peer: 7000
  grpc: 7001
  http: 7002

# One Service per node, at that node's peer_address.
peerService:
  type: LoadBalancer
  # Turn it off if the load balancer cannot mix protocols. Parity then does not reach the node.
  udp: true

# For an archive's credentials.
serviceAccountName: ""
envFrom: []

podAnnotations: {}
nodeSelector: {}
tolerations: []
# The default spreads the pods over hosts.
affinity: {}
