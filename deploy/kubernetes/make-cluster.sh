#!/usr/bin/env bash
# Makes a release's cluster and stores it in secrets, unless it has one. The chart runs this before
# it installs anything else, with RELEASE, NAMESPACE, SERVERS and CLUSTER_DOMAIN set.
#
#   make-cluster.sh [OPTION of 'squall cluster init']...
set -euo pipefail
# shellcheck source=deploy/kubernetes/common.sh
source "$(dirname "$0")/common.sh"

if call GET "secrets/$RELEASE-servers"; then
  [[ $(field "$MADE_FOR") ]] || fail "the secret $RELEASE-servers is not Squall's. Name the release otherwise."
  if [[ -z $(field "$RELEASE-server-$((SERVERS - 1)).key") || $(field "$RELEASE-server-$SERVERS.key") ]]; then
    fail "the cluster in the secret $RELEASE-servers does not have $SERVERS servers. Correct servers.count."
  fi
  echo "The release $RELEASE has a cluster already, and keeps it."
  exit
fi

for name in $(server_names); do
  ! call GET "persistentvolumeclaims/data-$name" ||
    fail "the volume data-$name is an earlier cluster's, whose secret $RELEASE-servers is gone. Put that back, or delete the volumes."
done
# What an interrupted run has left is of a cluster that never started.
for name in $(secret_names); do
  if call GET "secrets/$name"; then
    [[ $(field "$MADE_FOR") ]] || fail "the secret $name is not Squall's. Name the release otherwise."
    call DELETE "secrets/$name"
  fi
done

folder=$(mktemp -d)
trap 'rm -rf "$folder"' EXIT
cd "$folder"
make_cluster "$@"
for name in $(secret_names); do
  call POST secrets --data-binary "@$name.json"
done
echo "Made a cluster for the release $RELEASE."
