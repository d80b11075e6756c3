{{- if gt (len .Release.Name) 30 }}
{{- fail "Give the release a name of at most 30 characters, so that its pods' names are valid." }}
{{- end }}

{{- /* The servers' names are in their certificates and their data. */}}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace (print .Release.Name "-server") }}
{{- $urls := dig "metadata" "annotations" "squall/servers" "" . }}
{{- if and $urls (ne $urls (include "squall.urls" $)) }}
{{- fail (print "servers.count and clusterDomain cannot change: this cluster's servers are " $urls ". To change them, restore a backup into a new release.") }}
{{- end }}
{{- end }}

{{- $names := list }}
{{- range .Values.groups }}
{{- if has .name $names }}
{{- fail (print "Two groups are named " .name ".") }}
{{- end }}
{{- $names = append $names .name }}
{{- end }}
