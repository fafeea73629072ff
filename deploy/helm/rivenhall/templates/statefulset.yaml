apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "rivenhall.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ len .Values.nodes }}
  # No node is ready before a quorum runs, so no pod may wait for another's start.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "rivenhall.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "rivenhall.labels" . | nindent 8 }}
      annotations:
        checksum/settings: {{ include "rivenhall.nodeFiles" . | sha256sum | quote }}
        {{- with .Values.podAnnotations }}{{ toYaml . | nindent 8 }}{{ end }}
    spec:
      {{- with .Values.serviceAccountName }}
      serviceAccountName: {{ quote . }}
      {{- end }}
      automountServiceAccountToken: false
      enableServiceLinks: false
      # A node drains for up to 5 s, and waits up to 20 s for a disk that hangs.
      terminationGracePeriodSeconds: 30
      imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      {{- if .Values.affinity }}
      affinity: {{ toJson .Values.affinity }}
      {{- else }}
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: {{- include "rivenhall.labels" . | nindent 20 }}
      {{- end }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: node
          image: "{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
          # All pods share this template, so each reads its arguments from a file. A core dump would
          # contain the signing key.
          command:
            - sh
            - -ec
            - |
              ulimit -c 0
              arguments=$(cat "/etc/rivenhall/nodes/$POD_NAME.arguments")
              exec rivenhall node run --log-format json --config "/etc/rivenhall/nodes/$POD_NAME.toml" $arguments
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
          envFrom: {{ toJson .Values.envFrom }}
          ports:
            - { name: peer, containerPort: {{ .Values.ports.peer }} }
            - { name: parity, containerPort: {{ .Values.ports.peer }}, protocol: UDP }
            - { name: grpc, containerPort: {{ .Values.ports.grpc }} }
            - { name: http, containerPort: {{ .Values.ports.http }} }
          # The port opens after the log, which may need a repair: allow an hour.
          startupProbe:
            httpGet: { path: /livez, port: http }
            periodSeconds: 2
            failureThreshold: 1800
          # It depends on no peer, consumer or disk space, since a restart would cure none of those.
          livenessProbe:
            httpGet: { path: /livez, port: http }
            timeoutSeconds: 5
            failureThreshold: 6
          # It only paces rolling updates and evictions.
          readinessProbe:
            httpGet: { path: /readyz, port: http }
            periodSeconds: 2
          resources: {{ toJson .Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          # No subPath, because the kubelet never updates such a mount.
          volumeMounts:
            - { name: data, mountPath: /var/lib/rivenhall }
            - { name: nodes, mountPath: /etc/rivenhall/nodes, readOnly: true }
            - { name: firm, mountPath: /etc/rivenhall/firm, readOnly: true }
            {{- range .Values.nodes }}
            - { name: node-{{ .id }}, mountPath: /etc/rivenhall/node-{{ .id }}, readOnly: true }
            {{- end }}
      volumes:
        - name: nodes
          configMap: { name: {{ .Release.Name }}-nodes }
        - name: firm
          configMap: { name: {{ .Release.Name }}-firm }
        {{- range .Values.nodes }}
        - name: node-{{ .id }}
          projected:
            defaultMode: 288 # 0440
            sources:
              - secret: { name: {{ .keySecret | default (printf "%s-node-%v-key" $.Release.Name .id) }} }
              - secret: { name: {{ .tlsSecret | default (printf "%s-node-%v-tls" $.Release.Name .id) }} }
        {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests:
            storage: {{ .Values.storage.size }}
