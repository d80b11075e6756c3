#!/usr/bin/env bash
# A scale set of Spot workers, for autoscale.py. UNTRIED: it has not been run on Azure. Set
# RESOURCE_GROUP.
#
#   group.sh GROUP create BOOT_SCRIPT     with SUBNET set
#   group.sh GROUP size | grow TO | remove HOST_NAME...
set -euo pipefail
group=${1:?Name the group.}
: "${RESOURCE_GROUP:?The resource group of the scale set.}"

vmss() {
  az vmss "$1" --resource-group "$RESOURCE_GROUP" --name "$group" "${@:2}"
}

remove() {
  local host id ids=() instances
  instances=$(vmss list-instances --query '[].[osProfile.computerName, instanceId]' --output tsv)
  while read -r host id; do
    if [[ " ${*,,} " == *" ${host,,} "* ]]; then
      ids+=("$id")
    fi
  done <<<"$instances"
  if ((${#ids[@]})); then
    vmss delete-instances --no-wait --instance-ids "${ids[@]}"
  fi
}

case ${2:-} in
  create)
    vmss create --orchestration-mode Uniform --image Ubuntu2204 --vm-sku "${TYPE:-Standard_D16s_v5}" \
      --priority Spot --eviction-policy Delete --max-price -1 --instance-count 0 \
      --disable-overprovision --single-placement-group false --load-balancer '' \
      --subnet "${SUBNET:?The ID of a subnet.}" --generate-ssh-keys \
      --custom-data "${3:?Name the boot script.}"
    ;;
  size) vmss show --query sku.capacity --output tsv ;;
  grow) vmss scale --no-wait --new-capacity "$3" ;;
  remove) remove "${@:3}" ;;
  *) echo "usage: $0 GROUP create BOOT_SCRIPT | size | grow TO | remove HOST_NAME..." >&2 && exit 2 ;;
esac
