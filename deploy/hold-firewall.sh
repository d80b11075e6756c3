#!/usr/bin/env bash
# Runs a command under a second copy of the jobs' firewall, which no flush removes:
#
#   hold-firewall.sh RULES COMMAND...
#
# Since Linux 5.13, only the process that owns a table can change it, and the table ends with it.
set -euo pipefail
rules=$1
shift
[[ -s $rules ]] || exec "$@"

table=squall_$$
copy=$(mktemp)
trap 'rm -f "$copy"' EXIT

# The processes of a rootless container have their user's subordinate IDs.
user=$(sed -n 's/.*meta skuid "\([^"]*\)".*/\1/p' "$rules")
ids=$(id -u "$user")
if [[ -f /etc/subuid ]]; then
  ids+=$(awk -F: -v name="$user" -v id="$ids" \
    '$1 == name || $1 == id { printf ", %.0f-%.0f", $2, $2 + $3 - 1 }' /etc/subuid)
fi
sed -e '/^\(add\|flush\) table /d' -e "s/^table inet squall {/table inet $table { flags owner;/" \
  -e "s/meta skuid \"$user\"/meta skuid { $ids }/" "$rules" >"$copy"
if ! nft --check -f "$copy"; then
  echo "${0##*/}: the firewall cannot be kept from flushes, which needs Linux 5.13 or later." >&2
  exit 2
fi

# The owner is no child of the command, which must not have its input. It keeps no history.
({ echo "include \"$copy\"" && exec tail --pid=$$ -f /dev/null; } |
  HOME=/dev/null nft --interactive >/dev/null &)

for _ in {1..300}; do
  if nft list table inet "$table" &>/dev/null; then
    rm "$copy"
    exec "$@"
  fi
  sleep 0.1
done
echo "${0##*/}: nft did not load the firewall." >&2
exit 1
