{{- include "rivenhall.validateNodes" . -}}
{{- include "rivenhall.validateFiles" . -}}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "rivenhall.labels" . | nindent 4 }}
data:
  {{- include "rivenhall.nodeFiles" . | indent 2 }}
  {{- range $index, $node := .Values.nodes }}
  {{- $arguments := concat ($.Values.bootstrap | ternary (list "--bootstrap") list) ($node.arguments | default list) }}
  {{ $.Release.Name }}-{{ $index }}.arguments: {{ join " " $arguments | quote }}
  {{- end }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-firm
  labels: {{- include "rivenhall.labels" . | nindent 4 }}
data:
  committee.toml: {{ toJson .Values.committee }}
  clients.toml: {{ toJson .Values.clients }}
  {{- with .Values.encryption }}
  encryption.toml: {{ toJson . }}
  {{- end }}
