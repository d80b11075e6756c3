# docs/kubernetes.md explains these.

# What `squall package --image` built. By default, the name that it has when loaded straight onto a node.
image: ""
imagePullSecrets: []
# The end of the cluster's DNS names. It is fixed once installed.
clusterDomain: cluster.local

# How callers reach the servers.
service:
  type: ClusterIP
  annotations: {}

servers:
  # These four are fixed once installed. Each of the 3 or 5 servers holds all the data.
  count: 3
  partitions: null
  storage: 50Gi
  storageClass: ""
  # Servers are spread evenly over the values of this label. Set it to "" if your nodes lack it.
  zoneLabel: topology.kubernetes.io/zone
  resources:
    requests: { cpu: 2, memory: 4Gi }
    limits: { memory: 4Gi }
  # Those of docs/operations.md, such as { lease: 60s }.
  settings: {}
  # For a cloud's role that may use the store.
  serviceAccountAnnotations: {}
  # These are as in any pod.
  podAnnotations: {}
  env: []
  envFrom: []
  volumes: []
  volumeMounts: []
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""

# What holds for every group of workers, unless that says otherwise.
workers:
  # Unset, a group starts with one pod, and no upgrade changes its size. The autoscaler needs that.
  replicas: null
  # A worker offers a slot for each core of its limit, and 90% of the memory.
  resources:
    limits: { cpu: 4, memory: 8Gi }
  # Gives the pod the rights to confine jobs and to run them in images. Off, since a namespace must
  # allow privileged pods for it. Turn it on if jobs must not see each other, or use --image.
  # See journal/kubernetes.md.
  confine: false
  # An image of your own, with your tools and /opt/squall, and the user in it whom jobs run as.
  image: ""
  jobUser: squall-job
  # Options of `squall worker`, such as [--price, "0.31"].
  options: []
  # The longest that a worker may take to leave. It needs 12 s more than its jobs' --save-time.
  terminationGracePeriodSeconds: 3630
  # These are as in any pod.
  podAnnotations: {}
  env: []
  envFrom: []
  volumes: []
  volumeMounts: []
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""

# Each has a name, and any of the keys of `workers`.
groups:
  - name: workers
