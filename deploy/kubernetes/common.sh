# shellcheck shell=bash
# What the scripts that make and start a cluster share. Its names must agree with deploy/helm.

# Where a pod finds its service account.
ACCOUNT=${ACCOUNT:-/var/run/secrets/kubernetes.io/serviceaccount}
# The label of each secret that these scripts make. Its value is the release's name.
MADE_FOR=squall/cluster

fail() {
  echo "${0##*/}: $1" >&2
  exit 1
}

# Calls Kubernetes from a pod: a method, a path within the namespace, and options for curl.
# It sets `answer`, and returns 1 if there is no such object. Any other error ends the script.
call() {
  local host=$KUBERNETES_SERVICE_HOST status
  [[ $host != *:* ]] || host="[$host]"
  answer=$(curl --silent --show-error --globoff --noproxy '*' --max-time 60 --request "$1" "${@:3}" \
    --cacert "$ACCOUNT/ca.crt" --header @<(echo "Authorization: Bearer $(<"$ACCOUNT/token")") \
    --header 'Content-Type: application/json' --write-out '%{http_code}' \
    "https://$host:$KUBERNETES_SERVICE_PORT/api/v1/namespaces/$NAMESPACE/$2?pretty=true") ||
    fail "cannot reach the API of Kubernetes. Does a network policy keep this pod from it?"
  status=${answer: -3} answer=${answer%???}
  [[ $status == 2?? || ($status == 404 && $1 != POST) ]] || fail "$1 $2 got $status: $(field message)"
  [[ $status != 404 ]]
}

# Prints the first field of the last answer that has the name $1, if it holds text.
field() {
  sed -n "s|^ *\"$1\": \"\(.*\)\",\{0,1\}\$|\1|p" <<<"$answer" | sed -n 1p
}

server_names() {
  seq --format "$RELEASE-server-%g" 0 $((SERVERS - 1))
}

# The servers' own comes last, so that a cluster which has it has them all.
secret_names() {
  printf '%s\n' "$RELEASE"-{cluster,admin,worker}
  server_names | sed 's/$/-founder/'
  echo "$RELEASE-servers"
}

# Writes the secret $1 to $1.json. The other arguments are KEY=FILE.
write_secret() {
  local entry data=""
  for entry in "${@:2}"; do
    data+="${data:+, }\"${entry%%=*}\": \"$(base64 --wrap 0 "${entry#*=}")\""
  done
  cat >"$1.json" <<JSON
{"apiVersion": "v1", "kind": "Secret", "data": {$data},
 "metadata": {"name": "$1", "labels": {"$MADE_FOR": "$RELEASE"}}}
JSON
}

# Makes a cluster in the folder `cluster`, and a file for each of its secrets beside that. The
# arguments are options for `squall cluster init`.
make_cluster() {
  local name options=("$@") files=(ca.pem=cluster/ca.pem)
  for name in $(server_names); do
    options+=(--server "$name=$name.$RELEASE-server.$NAMESPACE.svc.$CLUSTER_DOMAIN:7400")
  done
  squall cluster init --dir cluster --replicas "$SERVERS" "${options[@]}" 2>init.log ||
    fail "$(<init.log)"
  for name in $(server_names); do
    files+=("$name."{toml="cluster/$name/server.toml",pem="cluster/$name/server.pem",key="cluster/$name/server.key"})
    if [[ -d cluster/$name/data/store ]]; then
      write_secret "$name-founder"
    else
      write_secret "$name-founder" "identity=cluster/$name/data/identity"
    fi
  done
  write_secret "$RELEASE-cluster" cluster.toml=cluster/cluster.toml ca.pem=cluster/ca.pem ca.key=cluster/ca.key
  write_secret "$RELEASE-admin" admin.token=cluster/admin.token ca.pem=cluster/ca.pem
  write_secret "$RELEASE-worker" worker.token=cluster/worker.token
  write_secret "$RELEASE-servers" "${files[@]}"
}
