#!/usr/bin/env bash
# Runs `squall worker` with these options, as a pod's first process.
#
# A worker that the autoscaler or a drain has told to leave must stay away until its pod is deleted,
# but Kubernetes would start it again at once. So the container outlives such a worker.
set -u
# An image of the user's own may not have it there.
[[ $(type -P squall) ]] || PATH=$PATH:/opt/squall/bin
worker="" stopping=""
trap 'stopping=yes; [[ -z $worker ]] || kill -TERM "$worker" 2>/dev/null' TERM INT

# Returns the exit code of the command. A signal ends a wait early.
run() {
  local status
  "$@" &
  worker=$!
  [[ -z $stopping ]] || kill -TERM "$worker"
  while wait "$worker"; status=$?; kill -0 "$worker" 2>/dev/null; do :; done
  return "$status"
}

run squall worker "$@" || exit
if [[ -z $stopping ]]; then
  echo "The worker has left. This pod takes no more jobs, and can be deleted."
  run sleep infinity
fi
exit 0
