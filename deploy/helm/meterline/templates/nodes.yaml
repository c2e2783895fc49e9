{{- if lt (len (uniq .Values.zones)) 3 }}{{ fail "list three zones or more: with two, one holds a majority of some ranges' replicas" }}{{ end }}
{{- if lt (mul (len .Values.zones) .Values.nodesPerZone) 5 }}{{ fail "a cluster needs five nodes or more" }}{{ end }}
{{- $labels := include "meterline.labels" (list . "node") }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  # A node must reach its peers to become ready.
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: tcp, port: 8420}
    - {name: udp, port: 8420, protocol: UDP}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- $labels | nindent 4 }}
spec:
  # A range can spare two nodes. The other is kept for a failure.
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- range $zone := .Values.zones }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $zone }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ $.Values.nodesPerZone }}
  # No node is ready until others run.
  podManagementPolicy: Parallel
  # Rolling updates would restart a node in every zone at once, as they heed no disruption budget.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
      meterline/zone: {{ quote $zone }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
        meterline/zone: {{ quote $zone }}
    spec: {{- include "meterline.pod" $ | nindent 6 }}
      terminationGracePeriodSeconds: 60
      nodeSelector:
        {{ $.Values.zoneLabel }}: {{ quote $zone }}
      tolerations: {{ toJson $.Values.node.tolerations }}
      affinity:
        podAntiAffinity:
          # The promises count machines, so no two nodes share one.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- $labels | nindent 18 }}
      containers:
        - name: node {{- include "meterline.container" $ | nindent 10 }}
          args:
            - node
            - --dir=/data/node
            - --credentials=/credentials
            - --listen=0.0.0.0:8420
            - --name=$(POD)
            - --advertise=$(POD).{{ include "meterline.domain" $ }}:8420
            - --zone={{ $zone }}
            - --join={{ include "meterline.addresses" $ }}
            - --cluster={{ $.Values.cluster }}
            - --log-format=json
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            # Kubernetes restarts a container that exits, which would undo `meterline shutdown`.
            - {name: METERLINE_LINGER, value: "true"}
            {{- with $.Values.node.env }}{{ toYaml . | nindent 12 }}{{ end }}
          ports:
            - {name: tcp, containerPort: 8420}
            - {name: udp, containerPort: 8420, protocol: UDP}
          # There is no liveness probe: a node that awaits its peers must keep running.
          readinessProbe:
            httpGet: {path: /ready, port: tcp, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 5
          resources: {{ toJson $.Values.node.resources }}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: credentials, mountPath: /credentials, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: credentials, secret: {secretName: {{ quote $.Values.secrets.node }}}}
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.node.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $.Values.node.storage.size }}}
{{- end }}
