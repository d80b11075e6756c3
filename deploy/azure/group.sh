#!/usr/bin/env bash
# A scale set of workers, for autoscale.py. UNTRIED: it has not been run on Azure. Set
# RESOURCE_GROUP.
#
#   group.sh GROUP create BOOT_SCRIPT     with SUBNET set; NAT=no leaves a private subnet as it is,
#                                         and SPOT=no makes regular machines
#   group.sh GROUP id | size | list | grow TO | remove HOST_NAME... | destroy
set -euo pipefail
group=${1:?Name the group.}
: "${RESOURCE_GROUP:?The resource group of the scale set.}"

vmss() {
  az vmss "$1" --resource-group "$RESOURCE_GROUP" --name "$group" "${@:2}"
}

# The gateway and its address have this name.
nat=(--resource-group "$RESOURCE_GROUP" --name "$group-nat")

# Networks made since March 2026 have private subnets, from which no machine can fetch the archive.
add_way_out() {
  local outbound gateway
  outbound=$(az network vnet subnet show --ids "$SUBNET" --query defaultOutboundAccess --output tsv)
  gateway=$(az network vnet subnet show --ids "$SUBNET" --query natGateway.id --output tsv)
  if [[ ${outbound,,} == false && -z $gateway && ${NAT:-yes} != no ]]; then
    echo "The subnet has no way out, so it gets the NAT gateway $group-nat." >&2
    az network public-ip create "${nat[@]}" --sku Standard
    az network nat gateway create "${nat[@]}" --public-ip-addresses "$group-nat"
    gateway=$(az network nat gateway show "${nat[@]}" --query id --output tsv)
    az network vnet subnet update --ids "$SUBNET" --nat-gateway "$gateway"
  fi
}

# Another scale set may have come to rely on the gateway, so that is left to the operator.
destroy() {
  vmss delete
  if az network nat gateway show "${nat[@]}" &>/dev/null; then
    echo "The NAT gateway $group-nat and its address remain, and are billed until you delete them." >&2
  fi
}

remove() {
  local host id ids=() instances
  local -A named=()
  for host in "$@"; do
    named[${host,,}]=yes
  done
  instances=$(vmss list-instances --query '[].[osProfile.computerName, instanceId]' --output tsv)
  while read -r host id; do
    if [[ -n $host && -n ${named[${host,,}]:-} ]]; then
      ids+=("$id")
    fi
  done <<<"$instances"
  if ((${#ids[@]})); then
    vmss delete-instances --no-wait --instance-ids "${ids[@]}"
  fi
}

list() {
  vmss list-instances --query "[?provisioningState!='Deleting'].osProfile.computerName" --output tsv
}

# For a lower capacity Azure would choose machines by their zones and numbers, busy or not. So that
# waits until the set is empty, and until then machines go only by name.
grow() {
  local size instances
  size=$(vmss show --query sku.capacity --output tsv)
  if (($1 < size)); then
    instances=$(list)
    [[ -z $instances ]] || return 0
  fi
  vmss scale --no-wait --new-capacity "$1"
}

case ${2:-} in
  create)
    : "${SUBNET:?The ID of a subnet.}" "${3:?Name the boot script.}"
    spot=(--priority Spot --eviction-policy Delete --max-price -1)
    [[ ${SPOT:-yes} != no ]] || spot=(--priority Regular)
    add_way_out
    vmss create --orchestration-mode Uniform --image Ubuntu2204 --vm-sku "${TYPE:-Standard_D16s_v5}" \
      "${spot[@]}" --instance-count 0 \
      --disable-overprovision --single-placement-group false --load-balancer '' \
      --subnet "$SUBNET" --generate-ssh-keys --custom-data "$3"
    ;;
  id) vmss show --query uniqueId --output tsv ;;
  size) vmss show --query sku.capacity --output tsv ;;
  list) list ;;
  grow) grow "${3:?Give the size.}" ;;
  remove) remove "${3:?Name a machine.}" "${@:4}" ;;
  destroy) destroy ;;
  *)
    echo "usage: $0 GROUP create BOOT_SCRIPT | id | size | list | grow TO | remove HOST_NAME... | destroy" >&2
    exit 2
    ;;
esac
