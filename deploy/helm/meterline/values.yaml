# docs/operating/installing.md says how to install and upgrade this chart.

image:
  # Required: where you have pushed the release's image.
  repository: ""
  # The default is the chart's release.
  tag: ""
  pullSecrets: []

# The id that `meterline status` shows. Set it once the cluster is founded, so that emptied nodes never found or join another.
cluster: ""

# Secrets that hold the folders of `meterline credentials`. Only the founding job reads admin.
secrets:
  node: meterline-node
  gateway: meterline-gateway
  admin: meterline-admin

# Required: three or more values of zoneLabel. Each has a StatefulSet. Before you remove one or lower nodesPerZone, run `meterline node leave`.
zones: []
zoneLabel: topology.kubernetes.io/zone
nodesPerZone: 2
clusterDomain: cluster.local

node:
  storage:
    size: 100Gi
    # Empty for the default class.
    className: ""
  # A node takes 5/8 of its limit, up to 8 GiB, unless METERLINE_MEMORY says otherwise.
  resources:
    requests: {cpu: "2", memory: 8Gi}
    limits: {memory: 8Gi}
  # Further variables, as in a container's env: other flags, or keys for backups to S3.
  env: []
  tolerations: []

gateway:
  replicas: 2
  serviceType: ClusterIP
  resources:
    requests: {cpu: "1", memory: 2Gi}
    limits: {memory: 2Gi}
  env: []

# Further flags of `meterline init`, such as --meter-tag=serial.
initFlags: []
