#!/usr/bin/env bash
# A group of workers of the chart in deploy/helm, for autoscale.py. A machine is a pod. Set NAMESPACE
# unless it is kubectl's own, and RELEASE unless it is squall. `helm install` creates the group.
#
#   group.sh GROUP id | size | list | grow TO | remove POD... | destroy
set -euo pipefail
group=${1:?Name the group.}
release=${RELEASE:-squall}
deployment=deployment/$release-$group
GOES_FIRST='{"metadata": {"annotations": {"controller.kubernetes.io/pod-deletion-cost": "-1000"}}}'

kube() {
  kubectl ${NAMESPACE:+--namespace "$NAMESPACE"} "$@"
}

size() {
  kube get "$deployment" --output 'jsonpath={.spec.replicas}{"\n"}'
}

resize() {
  kube scale "$deployment" --replicas "$@" >/dev/null
}

# A pod that no node has room for is an order that is not yet filled.
list() {
  kube get pods --selector "app.kubernetes.io/instance=$release,squall/group=$group" \
    --field-selector 'spec.nodeName!=,status.phase!=Failed,status.phase!=Succeeded' --output \
    'go-template={{range .items}}{{if not .metadata.deletionTimestamp}}{{println .metadata.name}}{{end}}{{end}}'
}

# Runs kubectl with these arguments, for the pods that the input names.
for_pods() {
  xargs -n 200 -P 8 kubectl ${NAMESPACE:+--namespace "$NAMESPACE"} "$@" >/dev/null
}

# At a lower size, Kubernetes deletes first the pods that have no node, then those that have not
# started, and then those of the least cost. If it chose such others, it replaces the named ones.
remove() {
  local before present count
  before=$(size)
  # One that has gone already has a successor, which may be busy.
  present=$(list | awk 'NR == FNR { named[$0]; next } $0 in named' <(printf '%s\n' "$@") -)
  [[ $present ]] || return 0
  count=$(wc -l <<<"$present")
  for_pods patch pods --type merge --patch "$GOES_FIRST" <<<"$present"
  resize $((before > count ? before - count : 0)) --current-replicas "$before"
  for_pods delete pods --ignore-not-found --wait=false <<<"$present"
}

case ${2:-} in
  id) kube get "$deployment" --output 'jsonpath={.metadata.uid}{"\n"}' ;;
  size) size ;;
  list) list ;;
  grow) resize "${3:?Give the size.}" ;;
  remove) remove "${3:?Name a pod.}" "${@:4}" ;;
  destroy) kube delete "$deployment" ;;
  *)
    echo "usage: $0 GROUP id | size | list | grow TO | remove POD... | destroy" >&2
    exit 2
    ;;
esac
