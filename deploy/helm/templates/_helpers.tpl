{{- define "squall.image" -}}
{{ .Values.image | default (print "localhost/squall:" .Chart.AppVersion) }}
{{- end }}

{{/* Takes the root and a component. */}}
{{- define "squall.labels" -}}
app.kubernetes.io/name: squall
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* The servers' URLs. deploy/kubernetes/common.sh gives the servers the same names. */}}
{{- define "squall.urls" -}}
{{- $name := print .Release.Name "-server" }}
{{- range until (int .Values.servers.count) -}}
{{ if . }},{{ end }}https://{{ $name }}-{{ . }}.{{ $name }}.{{ $.Release.Namespace }}.svc.{{ $.Values.clusterDomain }}:7400
{{- end }}
{{- end }}

{{/* What every pod's spec has. Takes the root, and the values of the servers or of a group. */}}
{{- define "squall.pod" -}}
enableServiceLinks: false
imagePullSecrets: {{ toJson (first .).Values.imagePullSecrets }}
{{- range $key, $value := pick (last .) "nodeSelector" "tolerations" "priorityClassName" }}
{{- if $value }}
{{ $key }}: {{ toJson $value }}
{{- end }}
{{- end }}
{{- end }}

{{/* A container that meets the Pod Security Standard "restricted". */}}
{{- define "squall.restricted" -}}
securityContext:
  runAsNonRoot: true
  runAsUser: 7400
  runAsGroup: 7400
  readOnlyRootFilesystem: true
  allowPrivilegeEscalation: false
  capabilities: { drop: [ALL] }
  seccompProfile: { type: RuntimeDefault }
terminationMessagePolicy: FallbackToLogsOnError
{{- end }}

{{/* Adds a list's items to the list above. */}}
{{- define "squall.items" -}}
{{- range . }}
- {{ toJson . }}
{{- end }}
{{- end }}
