#!/usr/bin/env bash
# A regional managed instance group of Spot workers, for autoscale.py. UNTRIED: it has not been run
# on Google Cloud. Set REGION.
#
#   group.sh GROUP create BOOT_SCRIPT
#   group.sh GROUP id | size | list | grow TO | remove INSTANCE_NAME... | destroy
set -euo pipefail
group=${1:?Name the group.}
: "${REGION:?Such as europe-west4.}"

managed() {
  gcloud --quiet compute instance-groups managed "$1" "$group" --region "$REGION" "${@:2}"
}

case ${2:-} in
  create)
    # Without a notice, Google shuts a machine down at once. The attribute tells the worker of it.
    gcloud compute instance-templates create "$group" --machine-type "${TYPE:-n2-standard-16}" \
      --image-family debian-12 --image-project debian-cloud --provisioning-model SPOT \
      --preemption-notice-duration 120s --metadata squall-preemption-notice=120s \
      --no-service-account --no-scopes \
      --metadata-from-file "startup-script=${3:?Name the boot script.}"
    # Evening out the zones would stop busy machines.
    managed create --template "$group" --size 0 --target-distribution-shape ANY \
      --instance-redistribution-type NONE
    ;;
  size) managed describe --format 'value(targetSize)' ;;
  id) managed describe --format 'value(id)' ;;
  list) managed list-instances --filter 'currentAction!=DELETING' --format 'value(instance.basename())' ;;
  grow) managed resize --size "${3:?Give the size.}" ;;
  remove)
    # A call takes 1,000 names. One machine that has gone already must not keep the others.
    printf '%s\n' "${3:?Name a machine.}" "${@:4}" | xargs -n 1000 | tr ' ' , |
      xargs -n 1 -P 8 gcloud --quiet compute instance-groups managed delete-instances "$group" \
        --region "$REGION" --skip-instances-on-validation-error --instances >/dev/null
    ;;
  destroy)
    managed delete
    gcloud --quiet compute instance-templates delete "$group"
    ;;
  *)
    echo "usage: $0 GROUP create BOOT_SCRIPT | id | size | list | grow TO | remove INSTANCE_NAME... | destroy" >&2
    exit 2
    ;;
esac
