#!/usr/bin/env bash
# A regional managed instance group of Spot workers, for autoscale.py. UNTRIED: it has not been run
# on Google Cloud. Set REGION.
#
#   group.sh GROUP create BOOT_SCRIPT
#   group.sh GROUP size | grow TO | remove INSTANCE_NAME...
set -euo pipefail
group=${1:?Name the group.}
: "${REGION:?Such as europe-west4.}"

managed() {
  gcloud --quiet compute instance-groups managed "$1" "$group" --region "$REGION" "${@:2}"
}

case ${2:-} in
  create)
    gcloud compute instance-templates create "$group" --machine-type "${TYPE:-n2-standard-16}" \
      --image-family debian-12 --image-project debian-cloud --provisioning-model SPOT \
      --no-service-account --no-scopes \
      --metadata-from-file "startup-script=${3:?Name the boot script.}"
    # Evening out the zones would stop busy machines.
    managed create --template "$group" --size 0 --target-distribution-shape ANY \
      --instance-redistribution-type NONE
    ;;
  size) managed describe --format 'value(targetSize)' ;;
  grow) managed resize --size "$3" ;;
  remove) managed delete-instances --instances "$(IFS=, && echo "${*:3}")" ;;
  *) echo "usage: $0 GROUP create BOOT_SCRIPT | size | grow TO | remove INSTANCE_NAME..." >&2 && exit 2 ;;
esac
