{{- include "rivenhall.validatePorts" . -}}
# No Service depends on readiness. A node becomes ready only through its peers, and a full or
# recovering one only through its consumers. Clients select among the nodes by themselves.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "rivenhall.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "rivenhall.labels" . | nindent 4 }}
  ports:
    - { name: grpc, port: {{ .Values.ports.grpc }}, targetPort: grpc }
    - { name: http, port: {{ .Values.ports.http }}, targetPort: http }
{{- range $index, $node := .Values.nodes }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-node-{{ $node.id }}
  labels: {{- include "rivenhall.labels" $ | nindent 4 }}
  annotations: {{ $node.serviceAnnotations | default dict | toJson }}
spec:
  type: {{ $.Values.peerService.type }}
  {{- if ne $.Values.peerService.type "ClusterIP" }}
  # It keeps the peers' addresses, by which a node protects their handshakes from a flood.
  externalTrafficPolicy: Local
  {{- end }}
  publishNotReadyAddresses: true
  selector:
    statefulset.kubernetes.io/pod-name: {{ $.Release.Name }}-{{ $index }}
  ports:
    - { name: peer, port: {{ $.Values.ports.peer }}, targetPort: peer }
    {{- if $.Values.peerService.udp }}
    - { name: parity, port: {{ $.Values.ports.peer }}, targetPort: parity, protocol: UDP }
    {{- end }}
{{- end }}
