#!/usr/bin/env bash
# A regional managed instance group of workers, for autoscale.py. UNTRIED: it has not been run
# on Google Cloud. Set REGION.
#
#   group.sh GROUP create BOOT_SCRIPT     SPOT=no for standard machines
#   group.sh GROUP id | size | list | grow TO | remove INSTANCE_NAME... | destroy
set -euo pipefail
group=${1:?Name the group.}
: "${REGION:?Such as europe-west4.}"

managed() {
  gcloud --quiet compute instance-groups managed "$1" "$group" --region "$REGION" "${@:2}"
}

# A group also lists the machines that it has yet to get, with no status.
instances() {
  managed list-instances --filter "currentAction!=DELETING AND $1" --format 'value(instance.basename())'
}

# A call takes 1,000 names. One machine that has gone already must not keep the others.
remove() {
  printf '%s\n' "$@" | xargs -n 1000 | tr ' ' , |
    xargs -n 1 -P 8 gcloud --quiet compute instance-groups managed delete-instances "$group" \
      --region "$REGION" --skip-instances-on-validation-error --instances >/dev/null
}

# For a lower size Google would choose any machines, so those that have not come go by name.
grow() {
  local size missing names=()
  size=$(managed describe --format 'value(targetSize)')
  if (($1 >= size)); then
    managed resize --size "$1"
    return
  fi
  missing=$(instances 'NOT instanceStatus:*')
  [[ -z $missing ]] || mapfile -t -n $((size - $1)) names <<<"$missing"
  ((${#names[@]} == 0)) || remove "${names[@]}"
}

case ${2:-} in
  create)
    # Without a notice, Google shuts a machine down at once. The attribute tells the worker of it.
    spot=(--provisioning-model SPOT --preemption-notice-duration 120s
      --metadata squall-preemption-notice=120s)
    [[ ${SPOT:-yes} != no ]] || spot=(--provisioning-model STANDARD)
    gcloud compute instance-templates create "$group" --machine-type "${TYPE:-n2-standard-16}" \
      --image-family debian-12 --image-project debian-cloud "${spot[@]}" \
      --no-service-account --no-scopes \
      --metadata-from-file "startup-script=${3:?Name the boot script.}"
    # Evening out the zones would stop busy machines.
    managed create --template "$group" --size 0 --target-distribution-shape ANY \
      --instance-redistribution-type NONE
    ;;
  size) managed describe --format 'value(targetSize)' ;;
  id) managed describe --format 'value(id)' ;;
  list) instances 'instanceStatus:*' ;;
  grow) grow "${3:?Give the size.}" ;;
  remove) remove "${3:?Name a machine.}" "${@:4}" ;;
  destroy)
    managed delete
    gcloud --quiet compute instance-templates delete "$group"
    ;;
  *)
    echo "usage: $0 GROUP create BOOT_SCRIPT | id | size | list | grow TO | remove INSTANCE_NAME... | destroy" >&2
    exit 2
    ;;
esac
