{{- define "rivenhall.labels" -}}
app.kubernetes.io/name: rivenhall
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* Each pod's node.toml, as entries of a ConfigMap. The chart's keys override the settings. */}}
{{- define "rivenhall.nodeFiles" -}}
{{- range $index, $node := .Values.nodes }}
{{- $config := dict }}
{{- with dig "limits" "memory" "" $.Values.resources }}
{{- $_ := set $config "memory_limit" (kindIs "string" . | ternary . (int64 . | toString)) }}
{{- end }}
{{- range list $.Values.settings ($node.settings | default "") }}
{{- $settings := fromToml . }}
{{- with $settings.Error }}{{ fail (printf "the settings of node %v are not TOML: %s" $node.id .) }}{{ end }}
{{- $config = mergeOverwrite $config $settings }}
{{- end }}
{{- $directory := printf "/etc/rivenhall/node-%d" (int $node.id) }}
{{- $listen := dict }}
{{- range $name, $port := $.Values.ports }}{{ $_ := set $listen $name (printf "0.0.0.0:%d" (int $port)) }}{{ end }}
{{- $config = mergeOverwrite $config (dict
  "node_id" (int $node.id)
  "committee" "/etc/rivenhall/firm/committee.toml"
  "clients" "/etc/rivenhall/firm/clients.toml"
  "signing_key" (print $directory "/signing.key")
  "listen" $listen
  "tls" (dict "certificate" (print $directory "/tls.crt") "key" (print $directory "/tls.key"))
  "storage" (dict "data_directory" "/var/lib/rivenhall/data")) }}
{{ $.Release.Name }}-{{ $index }}.toml: {{ toToml $config | toJson }}
{{- end }}
{{- end }}

{{/* Two pods with one key would count as a faulty node, also for the duration of a rolling update. */}}
{{- define "rivenhall.validateNodes" -}}
{{- $indexes := dict }}
{{- range $index, $node := .Values.nodes }}
{{- $id := toString $node.id }}
{{- if hasKey $indexes $id }}{{ fail (printf "nodes lists the id %s twice" $id) }}{{ end }}
{{- $_ := set $indexes $id $index }}
{{- $service := lookup "v1" "Service" $.Release.Namespace (printf "%s-node-%s" $.Release.Name $id) }}
{{- $expected := printf "%s-%d" $.Release.Name $index }}
{{- $actual := dig "spec" "selector" "statefulset.kubernetes.io/pod-name" $expected $service }}
{{- if ne $actual $expected }}
{{- fail (printf "node %s runs in pod %s, so it cannot move to index %d of nodes" $id $actual $index) }}
{{- end }}
{{- end }}
{{- end }}
