{{- range .Values.groups }}
{{- /* A group's key replaces that of `workers` whole, even with false, 0 or an empty list. */}}
{{- $group := deepCopy $.Values.workers }}
{{- range $key, $value := . }}{{ $_ := set $group $key $value }}{{ end }}
{{- $labels := printf "%s\nsquall/group: %q" (include "squall.labels" (list $ "worker")) $group.name }}
{{- if not (and (dig "resources" "limits" "cpu" "" $group) (dig "resources" "limits" "memory" "" $group)) }}
{{- fail (print "The group " $group.name " needs resources.limits.cpu and .memory. Without them each worker would offer its whole node.") }}
{{- end }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-{{ $group.name }}
  labels: {{- $labels | nindent 4 }}
spec:
  {{- if not (kindIs "invalid" $group.replicas) }}
  replicas: {{ int $group.replicas }}
  {{- end }}
  # A worker that refuses its options stops an upgrade from replacing the others.
  minReadySeconds: 10
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
      annotations: {{ toJson $group.podAnnotations }}
    spec:
      {{- include "squall.pod" (list $ $group) | nindent 6 }}
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: {{ int $group.terminationGracePeriodSeconds }}
      containers:
        - name: worker
          image: {{ $group.image | default (include "squall.image" $) | quote }}
          command: [/opt/squall/deploy/kubernetes/run-worker.sh]
          args:
            - --servers={{ include "squall.urls" $ }}
            - --token-file=/etc/squall/token/worker.token
            - --name=$(POD)
            - --label=group={{ $group.name }}
            - --job-user={{ $group.jobUser }}
            {{- include "squall.items" $group.options | indent 12 }}
          env:
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            {{- include "squall.items" $group.env | indent 12 }}
          envFrom: {{ toJson $group.envFrom }}
          resources: {{ toJson $group.resources }}
          terminationMessagePolicy: FallbackToLogsOnError
          # The worker is root only so that its jobs can be another user, who cannot read its token.
          securityContext:
            runAsUser: 0
            runAsGroup: 0
            capabilities:
              drop: [ALL]
              add: [CHOWN, DAC_OVERRIDE, FOWNER, KILL, SETGID, SETUID{{ if $group.confine }}, SETFCAP, SYS_ADMIN{{ end }}]
            {{- if $group.confine }}
            seccompProfile: { type: Unconfined }
            appArmorProfile: { type: Unconfined }
            {{- else }}
            allowPrivilegeEscalation: false
            seccompProfile: { type: RuntimeDefault }
            {{- end }}
          volumeMounts:
            - { name: token, mountPath: /etc/squall/token, readOnly: true }
            - { name: work, mountPath: /var/lib/squall-worker }
            {{- include "squall.items" $group.volumeMounts | indent 12 }}
      volumes:
        - name: token
          secret: { secretName: {{ $.Release.Name }}-worker, defaultMode: 0400 }
        - { name: work, emptyDir: {} }
        {{- include "squall.items" $group.volumes | indent 8 }}
{{- end }}
