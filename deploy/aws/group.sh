#!/usr/bin/env bash
# An EC2 Auto Scaling group of Spot workers, for autoscale.py. UNTRIED: it has not been run on AWS.
#
#   group.sh GROUP create BOOT_SCRIPT     with IMAGE, SUBNETS and SECURITY_GROUP set
#   group.sh GROUP size | grow TO | remove INSTANCE_ID...
set -euo pipefail
group=${1:?Name the group.}

create() {
  : "${IMAGE:?An AMI.}" "${SUBNETS:?IDs with commas between.}" "${SECURITY_GROUP:?An ID.}"
  local type overrides=""
  # Several types of one size, in several zones, make it rare to lose many machines at once.
  for type in ${TYPES:-c6i.4xlarge c6a.4xlarge c7i.4xlarge m6i.4xlarge m6a.4xlarge}; do
    overrides+="{\"InstanceType\": \"$type\"},"
  done
  aws ec2 create-launch-template --launch-template-name "$group" --launch-template-data "{
    \"ImageId\": \"$IMAGE\", \"SecurityGroupIds\": [\"$SECURITY_GROUP\"],
    \"MetadataOptions\": {\"HttpTokens\": \"required\"}, \"UserData\": \"$(base64 -w0 "$1")\"}"
  aws autoscaling create-auto-scaling-group --auto-scaling-group-name "$group" \
    --min-size 0 --max-size "${MAX_MACHINES:-1000}" --desired-capacity 0 \
    --vpc-zone-identifier "$SUBNETS" --mixed-instances-policy "{
      \"LaunchTemplate\": {
        \"LaunchTemplateSpecification\": {\"LaunchTemplateName\": \"$group\"},
        \"Overrides\": [${overrides%,}]},
      \"InstancesDistribution\": {\"OnDemandPercentageAboveBaseCapacity\": 0,
        \"SpotAllocationStrategy\": \"price-capacity-optimized\"}}"
  # Evening out the zones would stop busy machines.
  aws autoscaling suspend-processes --auto-scaling-group-name "$group" --scaling-processes AZRebalance
}

case ${2:-} in
  create) create "${3:?Name the boot script.}" ;;
  size)
    aws autoscaling describe-auto-scaling-groups --auto-scaling-group-names "$group" \
      --query 'AutoScalingGroups[0].DesiredCapacity' --output text
    ;;
  grow) aws autoscaling set-desired-capacity --auto-scaling-group-name "$group" --desired-capacity "$3" ;;
  remove)
    for instance in "${@:3}"; do
      aws autoscaling terminate-instance-in-auto-scaling-group --instance-id "$instance" \
        --should-decrement-desired-capacity
    done
    ;;
  *) echo "usage: $0 GROUP create BOOT_SCRIPT | size | grow TO | remove INSTANCE_ID..." >&2 && exit 2 ;;
esac
