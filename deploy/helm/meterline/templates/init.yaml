{{- /* It is no hook, since `helm install --wait` runs those only once the nodes are ready, which needs a cluster. */}}
{{- if and .Release.IsInstall (not .Values.cluster) }}
{{- $labels := include "meterline.labels" (list . "init") }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init
  labels: {{- $labels | nindent 4 }}
spec:
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec: {{- include "meterline.pod" . | nindent 6 }}
      restartPolicy: OnFailure
      containers:
        - name: init {{- include "meterline.container" . | nindent 10 }}
          args:
            - init
            - --if-new
            - --credentials=/credentials
            - --addr={{ include "meterline.addresses" . }}
            {{- with .Values.initFlags }}{{ toYaml . | nindent 12 }}{{ end }}
          volumeMounts:
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        - {name: credentials, secret: {secretName: {{ quote .Values.secrets.admin }}}}
{{- end }}
