#!/usr/bin/env bash
# Makes the OCI archive of `squall package --image`, with no daemon, root or base image.
#
#   make-image.sh JDK RELEASE VERSION ARCHITECTURE FILE     RELEASE is the full archive's folder
#
# The image has two layers. The first holds this machine's own shell and tools, and the libraries
# that they and the release load. The second is the release. It works in the current folder, and
# prints only what the user should know. See journal/kubernetes.md.
set -euo pipefail
jdk=$1 release=$2 version=$3 architecture=$4 file=$5
umask 022

# What Squall and its scripts run, and what a job that is a plain shell script expects.
PROGRAMS=(awk base64 basename bash cat chmod chown cmp cp curl cut date dd df diff dirname du echo
  env expr false find getent grep gzip head id ln ls md5sum mkdir mkfifo mktemp mv nice nohup nproc
  od paste printenv printf readlink realpath rm rmdir sed seq sh sha256sum shuf sleep sort stat sync
  tac tail tar tee test timeout touch tr true truncate umount uname uniq wc whoami xargs yes)
FOR_JOBS_IMAGES=(skopeo umoci)
AUTHORITIES=/etc/ssl/certs/ca-certificates.crt

# Only the system's, since a program from elsewhere may need more files than its libraries.
find_program() {
  PATH=/usr/bin:/bin:/usr/local/bin type -P "$1"
}

copy_programs() {
  local name path
  for name in "${PROGRAMS[@]}"; do
    path=$(find_program "$name") || { echo "The image needs $name. Install it here first." && exit 1; }
    install "$path" "system/usr/bin/$name"
  done
  for name in "${FOR_JOBS_IMAGES[@]}"; do
    if path=$(find_program "$name"); then
      install "$path" "system/usr/bin/$name"
    else
      echo "This machine lacks $name, so the image's workers will take no job that has an --image."
    fi
  done
}

# Java unpacks the libraries that are in jars as it runs.
copy_libraries() {
  local jar library
  mkdir native
  for jar in "$release"/lib/*{rocksdb,native}*.jar; do
    (cd native && "$jdk/bin/jar" xf "$jar")
  done
  # ldd fails for a file that is no program, or is for another processor.
  { find system/usr/bin native "$release/runtime" -type f \( -path '*/bin/*' -o -name '*.so' \) \
    -exec env -u LD_LIBRARY_PATH -u LD_PRELOAD ldd {} + 2>/dev/null || true; } |
    sed -n 's|^\t\(.* => \)\{0,1\}\(/.*\) (0x.*|\2|p' | sort -u |
    while read -r library; do
      [[ $library == "$release"/* ]] || install -D "$library" "system$library"
    done
}

write_settings() {
  cat >system/etc/passwd <<'TEXT'
root:x:0:0::/root:/bin/bash
squall:x:7400:7400::/var/lib/squall:/bin/bash
squall-job:x:7401:7401::/var/lib/squall-job:/bin/bash
nobody:x:65534:65534::/:/bin/false
TEXT
  printf '%s\n' root:x:0: squall:x:7400: squall-job:x:7401: nogroup:x:65534: >system/etc/group
  printf '%s\n' 'passwd: files' 'group: files' 'hosts: files dns' >system/etc/nsswitch.conf
  cp -RL /usr/lib/locale/C.[uU][tT][fF]*8 system/usr/lib/locale/
  cp -L "$AUTHORITIES" "system$AUTHORITIES"
  # A server's pod comes back under its name at another address. Java would keep the old one for 30 s.
  printf '%s\n' networkaddress.cache.ttl=1 networkaddress.cache.negative.ttl=1 \
    >>"$release/runtime/conf/security/java.security"
}

# Adds to the layer $1 with the owner $2, which needs no root.
pack() {
  tar --append --file "$1" --format=gnu --sort=name --numeric-owner --owner="$2" --group="$2" "${@:3}"
}

make_layers() {
  pack system.tar 0 --mode=a+rX,go-w -C system .
  mkdir -p other/{root,tmp,var/tmp,var/lib/squall,var/lib/squall-job}
  pack system.tar 0 --mode=1777 -C other ./tmp ./var/tmp
  pack system.tar 0 --mode=700 -C other ./root
  pack system.tar 7400 --mode=700 -C other ./var/lib/squall
  pack system.tar 7401 --mode=700 -C other ./var/lib/squall-job
  # The start-up caches hold the jars' times, which tar keeps.
  pack release.tar 0 --mode=a+rX,go-w --transform='flags=rh;s|^\.|./opt/squall|' -C "$release" .
}

digest() {
  echo "sha256:$(sha256sum <"$1" | cut -d ' ' -f 1)"
}

# Moves the file $1 into the archive, and prints the fields that describe it as of the type $2.
store() {
  local digest size
  digest=$(digest "$1") size=$(stat -c %s "$1")
  mv "$1" "oci/blobs/${digest/://}"
  echo "\"mediaType\": \"application/vnd.oci.image.$2\", \"digest\": \"$digest\", \"size\": $size"
}

write_archive() {
  mkdir -p oci/blobs/sha256
  cat >config.json <<JSON
{
  "created": "$(date -u +%FT%TZ)",
  "architecture": "$architecture",
  "os": "linux",
  "config": {
    "Entrypoint": ["squall"],
    "Env": ["PATH=/opt/squall/bin:/usr/local/bin:/usr/bin:/bin", "LANG=C.UTF-8"],
    "ExposedPorts": {"7400/tcp": {}, "7401/tcp": {}},
    "Labels": {"org.opencontainers.image.title": "squall", "org.opencontainers.image.version": "$version"}
  },
  "rootfs": {"type": "layers", "diff_ids": ["$(digest system.tar)", "$(digest release.tar)"]}
}
JSON
  gzip --no-name system.tar release.tar
  cat >manifest.json <<JSON
{
  "schemaVersion": 2,
  "mediaType": "application/vnd.oci.image.manifest.v1+json",
  "config": {$(store config.json config.v1+json)},
  "layers": [{$(store system.tar.gz layer.v1.tar+gzip)}, {$(store release.tar.gz layer.v1.tar+gzip)}]
}
JSON
  cat >oci/index.json <<JSON
{
  "schemaVersion": 2,
  "mediaType": "application/vnd.oci.image.index.v1+json",
  "manifests": [{
    $(store manifest.json manifest.v1+json),
    "annotations": {
      "org.opencontainers.image.ref.name": "$version",
      "io.containerd.image.name": "localhost/squall:$version"
    }
  }]
}
JSON
  echo '{"imageLayoutVersion": "1.0.0"}' >oci/oci-layout
  pack "$file" 0 -C oci oci-layout index.json blobs
}

if [[ ! -f $AUTHORITIES ]]; then
  echo "The image needs $AUTHORITIES. Install ca-certificates here first."
  exit 1
fi
mkdir -p system/{usr/bin,usr/lib/locale,etc/ssl/certs,opt,var/lib,dev,proc,sys,run}
ln -s usr/bin system/bin
ln -s ../run system/var/run
copy_programs
copy_libraries
write_settings
make_layers
write_archive
