#!/usr/bin/env bash
# An EC2 Auto Scaling group of workers, for autoscale.py. UNTRIED on AWS: it has run only against moto.
#
#   group.sh GROUP create BOOT_SCRIPT     with IMAGE, SUBNETS and SECURITY_GROUP set; SPOT=no for On-Demand
#   group.sh GROUP id | size | list | grow TO | remove INSTANCE_ID... | removal-rate | destroy
set -euo pipefail
group=${1:?Name the group.}

# EC2 stops 1,000 machines at once and then 20 a second, for all of an account's groups in a region.
rate=${REMOVALS_PER_S:-20}
step_s=10
tries=12
if [[ ! $rate =~ ^[0-9]*\.?[0-9]+$ || $rate != *[1-9]* ]]; then
  echo "REMOVALS_PER_S is '$rate'. It must be a number above 0, such as 6.6." >&2
  exit 2
fi

autoscaling() {
  aws autoscaling "$1" --auto-scaling-group-name "$group" "${@:2}"
}

# Prints a part of the group's description. For an unknown group AWS succeeds, and prints None.
describe() {
  local answer
  answer=$(aws autoscaling describe-auto-scaling-groups --auto-scaling-group-names "$group" \
    --query "AutoScalingGroups[0].$1" --output text) || return
  if [[ $answer == None ]]; then
    echo "There is no group named $group in this region. '$0 $group create' makes one." >&2
    return 2
  fi
  [[ -z $answer ]] || echo "$answer"
}

create() {
  : "${IMAGE:?An AMI.}" "${SUBNETS:?IDs with commas between.}" "${SECURITY_GROUP:?An ID.}"
  local type overrides="" on_demand_percent=0
  [[ ${SPOT:-yes} != no ]] || on_demand_percent=100
  # Several types of one size, in several zones, make it rare to lose many machines at once.
  for type in ${TYPES:-c6i.4xlarge c6a.4xlarge c7i.4xlarge m6i.4xlarge m6a.4xlarge}; do
    overrides+="{\"InstanceType\": \"$type\"},"
  done
  aws ec2 create-launch-template --launch-template-name "$group" --launch-template-data "{
    \"ImageId\": \"$IMAGE\", \"SecurityGroupIds\": [\"$SECURITY_GROUP\"],
    \"MetadataOptions\": {\"HttpTokens\": \"required\"}, \"UserData\": \"$(base64 -w0 "$1")\"}"
  autoscaling create-auto-scaling-group --min-size 0 --max-size 0 --desired-capacity 0 \
    --new-instances-protected-from-scale-in \
    --vpc-zone-identifier "$SUBNETS" --mixed-instances-policy "{
      \"LaunchTemplate\": {
        \"LaunchTemplateSpecification\": {\"LaunchTemplateName\": \"$group\"},
        \"Overrides\": [${overrides%,}]},
      \"InstancesDistribution\": {\"OnDemandPercentageAboveBaseCapacity\": $on_demand_percent,
        \"SpotAllocationStrategy\": \"price-capacity-optimized\"}}"
  # Evening out the zones would stop busy machines.
  autoscaling suspend-processes --scaling-processes AZRebalance
}

# The only maximum is the autoscaler's. AWS goes on trying for machines that it cannot get.
resize() {
  autoscaling update-auto-scaling-group --max-size "$1" --desired-capacity "$1"
}

# AWS chooses which machines a lower size stops, and spares only protected ones.
grow() {
  local protected size
  protected=$(describe NewInstancesProtectedFromScaleIn)
  if [[ $protected == False ]] && (($1 > 0)); then
    size=$(describe DesiredCapacity)
    if (($1 < size)); then
      echo "The size of $group is not lowered, as its machines are not protected from scale-in." >&2
      return 1
    fi
  fi
  resize "$1"
}

terminate() {
  local error try
  for ((try = 1; try <= tries; try++)); do
    error=$(aws ec2 terminate-instances --instance-ids "$@" 2>&1 >/dev/null) && return
    [[ $error == *RequestLimitExceeded* ]] || break
    sleep $step_s
  done
  echo "$error" >&2
  return 1
}

# A call takes 50. It fails if one has just gone or is still starting, and they are stopped anyway.
unprotect() {
  printf '%s\n' "$@" | xargs -n 50 -P 4 aws autoscaling set-instance-protection \
    --auto-scaling-group-name "$group" --no-protected-from-scale-in --instance-ids || true
}

# The size falls first, or AWS would replace the machines. It stops no protected machine for that,
# so it takes these for the ones that go, and not for ones that have failed.
# If they stay, so does the size, since the caller will name them again.
remove_protected() {
  local size lower step count
  step=$(awk "BEGIN { print int($rate * $step_s + 0.5) }")
  step=$((step > 1000 ? 1000 : step < 1 ? 1 : step))
  size=$(describe DesiredCapacity)
  while (($#)); do
    count=$(($# < step ? $# : step))
    lower=$((size > count ? size - count : 0))
    unprotect "${@:1:count}"
    resize $lower
    if ! terminate "${@:1:count}"; then
      resize "$size"
      return 1
    fi
    size=$lower
    shift $count
  done
}

remove() {
  local protected
  protected=$(describe NewInstancesProtectedFromScaleIn)
  if [[ $protected == True ]]; then
    remove_protected "$@"
  else
    printf '%s\n' "$@" | xargs -n 1 -P 8 aws autoscaling terminate-instance-in-auto-scaling-group \
      --should-decrement-desired-capacity --instance-id
  fi >/dev/null
}

case ${2:-} in
  create) create "${3:?Name the boot script.}" ;;
  id) describe AutoScalingGroupARN ;;
  size) describe DesiredCapacity ;;
  list)
    describe "Instances[?HealthStatus=='Healthy' && !starts_with(LifecycleState, 'Terminat')].[InstanceId]"
    ;;
  grow) grow "${3:?Give the size.}" ;;
  remove) remove "${3:?Name a machine.}" "${@:4}" ;;
  removal-rate) echo "$rate" ;;
  destroy)
    autoscaling delete-auto-scaling-group --force-delete
    aws ec2 delete-launch-template --launch-template-name "$group"
    ;;
  *)
    echo "usage: $0 GROUP create BOOT_SCRIPT | id | size | list | grow TO | remove INSTANCE_ID... | destroy" >&2
    exit 2
    ;;
esac
