{{- $name := print .Release.Name "-server" }}
{{- $servers := .Values.servers }}
{{- $labels := include "squall.labels" (list . "server") }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
  annotations:
    squall/servers: {{ include "squall.urls" . }}
spec:
  serviceName: {{ $name }}
  replicas: {{ $servers.count }}
  # After a full stop, no server is ready until all have started.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  volumeClaimTemplates:
    - metadata:
        name: data
        labels:
          squall/cluster: {{ .Release.Name | quote }}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $servers.storageClass }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests: { storage: {{ $servers.storage | quote }} }
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
      annotations: {{ toJson $servers.podAnnotations }}
    spec:
      {{- include "squall.pod" (list . $servers) | nindent 6 }}
      serviceAccountName: {{ $name }}
      automountServiceAccountToken: false
      securityContext: { fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch }
      topologySpreadConstraints:
        {{- range list $servers.zoneLabel "kubernetes.io/hostname" | compact | uniq }}
        - topologyKey: {{ . | quote }}
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          nodeTaintsPolicy: Honor
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
        {{- end }}
      initContainers:
        - name: prepare-volume
          image: {{ include "squall.image" . | quote }}
          command: [/opt/squall/deploy/kubernetes/prepare-volume.sh, /var/lib/squall, /tmp/machine-id]
          workingDir: /var/lib/squall
          env:
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: NAMESPACE, value: {{ .Release.Namespace | quote }} }
          resources: {{ toJson $servers.resources }}
          {{- include "squall.restricted" . | nindent 10 }}
          volumeMounts:
            - { name: data, mountPath: /var/lib/squall }
            - { name: tmp, mountPath: /tmp }
            - { name: account, mountPath: /var/run/secrets/kubernetes.io/serviceaccount }
      containers:
        - name: server
          image: {{ include "squall.image" . | quote }}
          args:
            - server
            - --config=/etc/squall/$(POD).toml
            - --set=tls_certificate=/etc/squall/$(POD).pem
            - --set=tls_key=/etc/squall/$(POD).key
            - --data=/var/lib/squall/data
          # If Java itself crashes, its report goes here.
          workingDir: /var/lib/squall
          env:
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: HOME, value: /tmp }
            {{- range $key, $value := $servers.settings }}
            - { name: SQUALL_SERVER_{{ upper $key }}, value: {{ toJson $value | trimAll "\"" | quote }} }
            {{- end }}
            {{- include "squall.items" $servers.env | indent 12 }}
          envFrom: {{ toJson $servers.envFrom }}
          ports:
            - { name: https, containerPort: 7400 }
            - { name: peers, containerPort: 7401 }
          # It is ready once it has caught up, and the budget lets no other go until then. There is no
          # liveness probe: a server that waits for the others gains nothing from a restart.
          readinessProbe:
            httpGet: { scheme: HTTPS, port: https, path: /healthz }
            periodSeconds: 2
            timeoutSeconds: 5
          resources: {{ toJson $servers.resources }}
          {{- include "squall.restricted" . | nindent 10 }}
          volumeMounts:
            - { name: data, mountPath: /var/lib/squall }
            - { name: settings, mountPath: /etc/squall, readOnly: true }
            - { name: tmp, mountPath: /tmp }
            - { name: tmp, mountPath: /etc/machine-id, subPath: machine-id, readOnly: true }
            {{- include "squall.items" $servers.volumeMounts | indent 12 }}
      volumes:
        - { name: tmp, emptyDir: {} }
        - name: settings
          secret: { secretName: {{ .Release.Name }}-servers, defaultMode: 0440 }
        - name: account
          projected:
            sources:
              - serviceAccountToken: { path: token }
              - configMap: { name: kube-root-ca.crt }
        {{- include "squall.items" $servers.volumes | indent 8 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
---
# Gives each server a name that follows it. The others must find it before it can be ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    - { name: https, port: 7400 }
    - { name: peers, port: 7401 }
---
# Leads callers to any server that is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- $labels | nindent 4 }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- $labels | nindent 4 }}
  ports:
    - { name: https, port: 7400 }
