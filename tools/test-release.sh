#!/usr/bin/env bash
# Builds the release archives, unpacks them elsewhere, and runs a sweep over TLS from them alone.
set -euo pipefail
checkout=$(cd "$(dirname "$0")/.." && pwd)
dir=$(mktemp -d)
pids=()

finish() {
  local status=$?
  ((status == 0)) || tail -n 20 "$dir"/*.log >&2
  if ((${#pids[@]})); then
    kill -KILL "${pids[@]}" || true
    wait "${pids[@]}" || true
  fi 2>/dev/null
  rm -rf "$dir"
}
trap finish EXIT

"$checkout/squall" package --out "$dir" >/dev/null
cd "$dir"
sha256sum --quiet --check ./*.sha256
mkdir 'with space'
for archive in ./*.tar.gz; do
  tar -xzf "$archive" -C 'with space'
done
full=("$dir/with space"/squall-[0-9]*/bin/squall)
small=("$dir/with space"/squall-worker-*/bin/squall)
cmp "$checkout/CHANGELOG.md" "${full[0]%/bin/squall}/CHANGELOG.md"
cmp "$checkout/CHANGELOG.md" "${small[0]%/bin/squall}/CHANGELOG.md"
cmp "$checkout/NOTICE" "${full[0]%/bin/squall}/NOTICE"
cmp "$checkout/NOTICE" "${small[0]%/bin/squall}/NOTICE"

# With this flag Java refuses to start if a cache did not survive the move.
export SQUALL_JAVA_OPTS=-XX:AOTMode=on
"${full[0]}" version >/dev/null
"${full[0]}" worker --help >/dev/null
"${full[0]}" server --help >/dev/null
"${small[0]}" worker --help >/dev/null
unset SQUALL_JAVA_OPTS

# Below the ports that the rig and the other tests pick.
port=$((9000 + RANDOM % 900))
while (: <"/dev/tcp/127.0.0.1/$port" || : <"/dev/tcp/127.0.0.1/$((port + 1))") 2>/dev/null; do
  port=$((port + 2))
done
"${full[0]}" cluster init --dir cluster --tls --server "a=127.0.0.1:$port" >init.log 2>&1
export SQUALL_SERVERS=https://127.0.0.1:$port
"${full[0]}" server --config cluster/a/server.toml >server.log 2>&1 &
pids+=($!)
SQUALL_TOKEN=$(<cluster/worker.token) "${small[0]}" worker --work-dir work --no-cleaner >worker.log 2>&1 &
pids+=($!)

SQUALL_TOKEN=$(<cluster/admin.token)
export SQUALL_TOKEN
until "${full[0]}" cluster status >status.log 2>&1; do
  kill -0 "${pids[@]}"
  ((SECONDS < 600))
done
sweep=$(printf 'word\none\ntwo\n' | "${small[0]}" submit --each - -- echo '{word}')
"${small[0]}" wait "$sweep" --timeout 2m >wait.log 2>&1
[[ $("${small[0]}" logs "$sweep:2") == two ]]
for format in jsonl csv junit; do
  [[ $("${small[0]}" results "$sweep" --format "$format") == *two* ]]
done
# Each gets as far as a refusal, so the archives have what signing in needs. The server is no provider.
[[ $("${full[0]}" sso set --issuer "$SQUALL_SERVERS" --client c --issuer-ca-file cluster/ca.pem 2>&1 || true) == *"code 404"* ]]
[[ $(SQUALL_LOGINS=$dir "${small[0]}" login --ca-file cluster/ca.pem 2>&1 || true) == *"has no provider"* ]]
[[ $("${small[0]}" server 2>&1 || true) == *"Use the full archive"* ]]
echo "The release archives work."
