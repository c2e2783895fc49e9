{{/* The labels of one component. It takes a list of the root and the component's name. */}}
{{- define "meterline.labels" -}}
app.kubernetes.io/name: meterline
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "meterline.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* The first node of each zone. */}}
{{- define "meterline.addresses" -}}
{{- range $i, $zone := .Values.zones }}{{ if $i }},{{ end }}{{ $.Release.Name }}-{{ $zone }}-0.{{ include "meterline.domain" $ }}:8420{{ end }}
{{- end }}

{{- define "meterline.pod" -}}
automountServiceAccountToken: false
# Services' variables would begin with METERLINE_ too.
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
securityContext:
  runAsNonRoot: true
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "meterline.container" -}}
image: "{{ required "set image.repository to where you have pushed the image" .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}
