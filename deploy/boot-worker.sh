#!/usr/bin/env bash
# Makes this machine a worker, now and after every boot. Run it as root, from an unpacked archive:
#
#   SQUALL_SERVERS=URL,URL SQUALL_TOKEN=TOKEN deploy/boot-worker.sh [OPTION of 'squall worker']...
#
# The worker gets every SQUALL_ variable, and those that --secret and --pass-env name. With DESTDIR
# set, files are written below that folder.
#
# Jobs are kept from the cloud's metadata service, which needs nftables. JOBS_SEE_METADATA=yes lets
# them use the machine's role in the cloud, and also read all that is in its user data.
set -euo pipefail
: "${SQUALL_SERVERS:?Set it to the URLs of the servers.}" "${SQUALL_TOKEN:?Set it to a worker token.}"
root=$(readlink -f "$(dirname "$0")/..")

settings=${DESTDIR:-}/etc/squall/worker.env

refuse() {
  echo "boot-worker.sh: $1" >&2
  exit 2
}

[[ $* != *[\'\"\\$'\n']* ]] || refuse "options cannot hold quotes, backslashes or line breaks."
options=""
previous=""
variables=("${!SQUALL_@}")
for option in "$@"; do
  options+="\"$option\" "
  if [[ $previous =~ ^--(secret|pass-env)$ || $option =~ ^--(secret|pass-env)= ]]; then
    variables+=("${option#--*=}")
  fi
  previous=$option
done
if [[ -n ${SQUALL_CA_FILE:-} ]]; then
  [[ -f $SQUALL_CA_FILE ]] || refuse "SQUALL_CA_FILE names $SQUALL_CA_FILE, which is not a file."
  SQUALL_CA_FILE=$(readlink -f "$SQUALL_CA_FILE")
fi

command -v nft >/dev/null ||
  refuse "install nftables first. Without it, jobs could read the worker's token in the user data."
firewall=$root/deploy/hide-metadata.nft
[[ ${JOBS_SEE_METADATA:-} != yes ]] || firewall=/dev/null

lines=""
for name in "${variables[@]}"; do
  [[ $name =~ ^[A-Za-z_][A-Za-z0-9_]*$ ]] || refuse "'$name' is not the name of a variable."
  value=$(printenv "$name" && echo .) || refuse "$name is not set. Export it, or drop its option."
  value=${value%$'\n.'}
  for special in "\\" '"' '$' '`'; do
    value=${value//"$special"/"\\$special"}
  done
  lines+="$name=\"$value\""$'\n'
done

mkdir -p "${DESTDIR:-}"/{opt,etc/squall,etc/systemd/system}
[[ $root == /opt/squall-worker ]] || ln -sfnT "$root" "${DESTDIR:-}/opt/squall-worker"
id squall-job &>/dev/null || useradd --system --create-home --home-dir /var/lib/squall-job squall-job
install -m 644 "$firewall" "${DESTDIR:-}/etc/squall/jobs.nft"
nft --check -f "${DESTDIR:-}/etc/squall/jobs.nft" || refuse "this machine cannot load $firewall."
install -m 600 /dev/null "$settings"
echo "${lines}WORKER_OPTIONS='$options'" >"$settings"
install -m 644 "$root/deploy/systemd/squall-worker.service" "${DESTDIR:-}/etc/systemd/system/"
systemctl enable squall-worker
systemctl restart --no-block squall-worker

# A worker that refuses its options does so at once, and systemd does not start it again.
for _ in 1 2 3 4 5; do
  sleep 1
  if [[ $(systemctl show --property ActiveState --value squall-worker) == failed ]]; then
    journalctl --unit squall-worker --lines 10 --no-pager >&2 || true
    refuse "the worker did not start. Its log says why."
  fi
done
