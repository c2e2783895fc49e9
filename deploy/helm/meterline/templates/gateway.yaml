{{- $labels := include "meterline.labels" (list . "gateway") }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- $labels | nindent 4 }}
spec:
  type: {{ .Values.gateway.serviceType }}
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: tcp, port: 8419}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-gateway
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-gateway
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: {{ .Values.gateway.replicas }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec: {{- include "meterline.pod" . | nindent 6 }}
      topologySpreadConstraints:
        - topologyKey: {{ .Values.zoneLabel }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      containers:
        - name: gateway {{- include "meterline.container" . | nindent 10 }}
          args:
            - gateway
            - --credentials=/credentials
            - --listen=0.0.0.0:8419
            - --addr={{ include "meterline.addresses" . }}
            - --cluster={{ .Values.cluster }}
            - --log-format=json
          env: {{ toJson .Values.gateway.env }}
          ports:
            - {name: tcp, containerPort: 8419}
          readinessProbe:
            httpGet: {path: /health, port: tcp, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 5
          resources: {{ toJson .Values.gateway.resources }}
          volumeMounts:
            - {name: credentials, mountPath: /credentials, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: credentials, secret: {secretName: {{ quote .Values.secrets.gateway }}}}
        - {name: tmp, emptyDir: {}}
