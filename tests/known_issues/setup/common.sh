# Enters a new network and mount namespace and a temporary directory, and defines shared functions.
set -u
: "${CURLEW:?expected the path of the curlew binary}" "${BASE_PORT:?expected the base port}"
if [ "${1:-}" != --in-namespace ]; then exec unshare -rnm bash "$0" --in-namespace; fi
CURLEW=$(realpath "$(command -v "$CURLEW")")
setup_directory=$(realpath "$(dirname "${BASH_SOURCE[0]}")")
work_directory=$(mktemp -d)
cd "$work_directory" || exit 2
trap remove_resources EXIT
abort_setup() { echo "setup failed: $*"; exit 2; }
# Repeats the command until it succeeds or timeout_s has elapsed.
wait_until() {
  local timeout_s=$1 started_s=$SECONDS
  until "${@:2}" >/dev/null 2>&1; do ((SECONDS - started_s <= timeout_s)) || return 1; sleep 0.1; done
}
report_result() { echo "expected: $1"; echo "actual:   $2"; [ "$1" = "$2" ]; exit; }
run_curlew() { "$CURLEW" "$@" >command.log 2>&1 || abort_setup "curlew $*: $(cat command.log)"; }
