#!/usr/bin/env bash
# Installs the chart as a new cluster that holds what a backup does. It needs squall, kubectl and
# helm, and room in TMPDIR for every server's data.
#
#   NAMESPACE=NAME restore.sh BACKUP [OPTION of 'helm install']...
#
# Set RELEASE, SERVERS and CLUSTER_DOMAIN unless they are squall, 3 and cluster.local.
set -euo pipefail
here=$(dirname "$(readlink -f "$0")")
# shellcheck source=deploy/kubernetes/common.sh
source "$here/common.sh"
backup=$(readlink -f "${1:?Name the backup.}")
: "${NAMESPACE:?Name the namespace, which must exist.}"
: "${RELEASE:=squall}" "${SERVERS:=3}" "${CLUSTER_DOMAIN:=cluster.local}"

kube() {
  kubectl --namespace "$NAMESPACE" "$@"
}

is_waiting() {
  [[ $(kube get pod "$1" --ignore-not-found --output 'jsonpath={.status.initContainerStatuses[0].state.running}') ]]
}

for name in $(secret_names | sed 's|^|secret/|') $(server_names | sed 's|^|persistentvolumeclaim/data-|'); do
  found=$(kube get "$name" --ignore-not-found --output name)
  [[ -z $found ]] || fail "$name exists. Choose another RELEASE or NAMESPACE, or first delete that cluster."
done

folder=$(mktemp -d)
trap 'rm -rf "$folder"' EXIT
(cd "$folder" && make_cluster --restore "$backup")
for name in $(secret_names); do
  kube create --filename "$folder/$name.json"
done
helm install "$RELEASE" "$here/../helm" --namespace "$NAMESPACE" "${@:2}" \
  --set "servers.count=$SERVERS,clusterDomain=$CLUSTER_DOMAIN"

for name in $(server_names); do
  echo "Sending $name its data, once its pod has started."
  until is_waiting "$name"; do sleep 1; done
  kube exec "$name" --container prepare-volume -- mkdir -p arriving
  # A stream that is cut short fails the unpacking, since it is compressed.
  tar -cz -C "$folder/cluster/$name/data" . |
    kube exec --stdin "$name" --container prepare-volume -- tar -xz -C arriving --no-overwrite-dir
  # The container may end before it has answered.
  kube exec "$name" --container prepare-volume -- \
    sh -c 'sync --file-system . && mv arriving founding' || ! is_waiting "$name"
done
