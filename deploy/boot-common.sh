# shellcheck shell=bash
# What the two boot scripts share.

refuse() {
  echo "${0##*/}: $1" >&2
  exit 2
}

# Whether the option $1 is among the other arguments.
has_option() {
  local option
  for option in "${@:2}"; do
    [[ ${option%%=*} != "$1" ]] || return 0
  done
  return 1
}

# Prints a line of a unit's environment file: a variable that holds a command's options.
options_line() {
  local option line=""
  [[ $* != *[\'\"\\$'\n']* ]] || refuse "options cannot hold quotes, backslashes or line breaks."
  for option in "${@:2}"; do
    line+="\"$option\" "
  done
  echo "$1='$line'"
}

# Prints a line of a unit's environment file for each variable that is named.
variable_lines() {
  local name value special
  for name in "$@"; do
    [[ $name =~ ^[A-Za-z_][A-Za-z0-9_]*$ ]] || refuse "'$name' is not the name of a variable."
    value=$(printenv "$name" && echo .) || refuse "$name is not set. Export it, or drop its option."
    value=${value%$'\n.'}
    for special in "\\" '"' '$' '`'; do
      value=${value//"$special"/"\\$special"}
    done
    echo "$name=\"$value\""
  done
}

# A unit does not start in this folder.
make_ca_file_absolute() {
  if [[ -n ${SQUALL_CA_FILE:-} ]]; then
    [[ -f $SQUALL_CA_FILE ]] || refuse "SQUALL_CA_FILE names $SQUALL_CA_FILE, which is not a file."
    SQUALL_CA_FILE=$(readlink -f "$SQUALL_CA_FILE")
  fi
}

# Starts a unit, now and after every boot. It has refused its options if, within 5 s, the property
# $2 matches $3.
start_unit() {
  systemctl enable "$1"
  systemctl restart --no-block "$1"
  for _ in 1 2 3 4 5; do
    sleep 1
    if [[ $(systemctl show --property "$2" --value "$1") =~ ^($3)$ ]]; then
      journalctl --unit "$1" --lines 10 --no-pager >&2 || true
      refuse "the ${1#squall-} did not start. Its log says why."
    fi
  done
}
