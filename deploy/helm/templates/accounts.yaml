{{- $server := print .Release.Name "-server" }}
{{- $autoscaler := print .Release.Name "-autoscaler" }}
{{- range list $server $autoscaler }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ . }}
  {{- if eq . $server }}
  annotations: {{ toJson $.Values.servers.serviceAccountAnnotations }}
  {{- end }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ . }}
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ . }} }
subjects:
  - { kind: ServiceAccount, name: {{ . }}, namespace: {{ $.Release.Namespace | quote }} }
---
{{- end }}
# What prepare-volume.sh needs. The server's own container has no such token.
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $server }}
rules:
  - apiGroups: [""]
    resources: [secrets]
    verbs: [get, delete]
    resourceNames:
      {{- range until (int .Values.servers.count) }}
      - {{ $server }}-{{ . }}-founder
      {{- end }}
  - apiGroups: [""]
    resources: [persistentvolumeclaims]
    verbs: [get]
---
# What group.sh needs, but for `destroy`. No pod of the chart uses it.
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $autoscaler }}
rules:
  - apiGroups: [""]
    resources: [pods]
    verbs: [get, list, patch, delete]
  {{- with .Values.groups }}
  - apiGroups: [apps]
    resources: [deployments/scale]
    verbs: [get, patch, update]
    resourceNames: &groups
      {{- range . }}
      - {{ $.Release.Name }}-{{ .name }}
      {{- end }}
  - apiGroups: [apps]
    resources: [deployments]
    verbs: [get]
    resourceNames: *groups
  {{- end }}
