{{- /*
The job that makes the cluster. Its secrets are no part of the release, so no upgrade, rollback or
uninstall can replace or delete them.
*/}}
{{- $name := print .Release.Name "-make-cluster" }}
{{- define "squall.hook" -}}
name: {{ (first .).Release.Name }}-make-cluster
labels: {{- include "squall.labels" (list (first .) "make-cluster") | nindent 2 }}
annotations:
  helm.sh/hook: pre-install
  helm.sh/hook-weight: {{ last . | quote }}
  helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
{{- end }}
apiVersion: v1
kind: ServiceAccount
metadata: {{- include "squall.hook" (list . 0) | nindent 2 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {{- include "squall.hook" (list . 0) | nindent 2 }}
rules:
  - apiGroups: [""]
    resources: [secrets]
    verbs: [create]
  - apiGroups: [""]
    resources: [secrets]
    verbs: [get, delete]
    resourceNames:
      {{- range list "cluster" "admin" "worker" "servers" }}
      - {{ $.Release.Name }}-{{ . }}
      {{- end }}
      {{- range until (int .Values.servers.count) }}
      - {{ $.Release.Name }}-server-{{ . }}-founder
      {{- end }}
  - apiGroups: [""]
    resources: [persistentvolumeclaims]
    verbs: [get]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {{- include "squall.hook" (list . 1) | nindent 2 }}
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }} }
subjects:
  - { kind: ServiceAccount, name: {{ $name }}, namespace: {{ .Release.Namespace | quote }} }
---
apiVersion: batch/v1
kind: Job
metadata: {{- include "squall.hook" (list . 2) | nindent 2 }}
spec:
  backoffLimit: 2
  podReplacementPolicy: Failed
  template:
    metadata:
      labels: {{- include "squall.labels" (list . "make-cluster") | nindent 8 }}
    spec:
      {{- include "squall.pod" (list . .Values.servers) | nindent 6 }}
      serviceAccountName: {{ $name }}
      restartPolicy: Never
      containers:
        - name: make-cluster
          image: {{ include "squall.image" . | quote }}
          command: [/opt/squall/deploy/kubernetes/make-cluster.sh]
          {{- with .Values.servers.partitions }}
          args: [--partitions={{ int . }}]
          {{- end }}
          env:
            - { name: RELEASE, value: {{ .Release.Name | quote }} }
            - { name: NAMESPACE, value: {{ .Release.Namespace | quote }} }
            - { name: SERVERS, value: {{ .Values.servers.count | quote }} }
            - { name: CLUSTER_DOMAIN, value: {{ .Values.clusterDomain | quote }} }
            - { name: HOME, value: /tmp }
          resources:
            limits: { cpu: 1, memory: 512Mi }
          {{- include "squall.restricted" . | nindent 10 }}
          volumeMounts:
            - { name: tmp, mountPath: /tmp }
      volumes:
        - { name: tmp, emptyDir: {} }
