{{- define "rivenhall.labels" -}}
app.kubernetes.io/name: rivenhall
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* Each pod's node.toml, as entries of a ConfigMap. The settings cannot change the chart's keys. */}}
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
{{- $managed := dict
  "node_id" (int $node.id)
  "committee" "/etc/rivenhall/firm/committee.toml"
  "clients" "/etc/rivenhall/firm/clients.toml"
  "signing_key" (print $directory "/signing.key")
  "listen" $listen
  "tls" (dict "certificate" (print $directory "/tls.crt") "key" (print $directory "/tls.key"))
  "storage" (dict "data_directory" "/var/lib/rivenhall/data") }}
{{- include "rivenhall.rejectManagedKeys" (dict "settings" $config "managed" $managed "prefix" "") }}
{{ $.Release.Name }}-{{ $index }}.toml: {{ mergeOverwrite $config $managed | toToml | toJson }}
{{- end }}
{{- end }}

{{/* Fails if the table `settings` has a key of the table `managed`, at any depth. */}}
{{- define "rivenhall.rejectManagedKeys" -}}
{{- range $key, $managed := .managed }}
{{- $value := get $.settings $key }}
{{- if and (kindIs "map" $managed) (kindIs "map" $value) }}
{{- include "rivenhall.rejectManagedKeys" (dict "settings" $value "managed" $managed "prefix" (print $.prefix $key ".")) }}
{{- else if hasKey $.settings $key }}
{{- fail (printf "settings has %s%s = %v; remove it, because the chart sets that key" $.prefix $key $value) }}
{{- end }}
{{- end }}
{{- end }}

{{/* A running node keeps its previous files, so an invalid one would only fail its next start. */}}
{{- define "rivenhall.validateFiles" -}}
{{- range $name := list "committee" "clients" "encryption" }}
{{- $error := (get $.Values $name | fromToml).Error }}
{{- if kindIs "string" $error }}
{{- fail (printf "%s is not TOML, or was passed with --set instead of --set-file: %s" $name $error) }}
{{- end }}
{{- end }}
{{- end }}

{{- define "rivenhall.validatePorts" -}}
{{- range $first, $port := .Values.ports }}
{{- range $second, $other := $.Values.ports }}
{{- if and (lt $first $second) (eq (int $port) (int $other)) }}
{{- fail (printf "ports.%s and ports.%s are both %d" $first $second (int $port)) }}
{{- end }}
{{- end }}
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
