#!/bin/bash
# C8: `--replace` refuses an incomplete export.
# Trigger: a CSV export is cut between two rows. CONTROL=1 keeps all rows.
source "$(dirname "$0")/setup/common.sh"
process_ids=()
remove_resources() {
  { kill "${process_ids[@]}"; wait; } 2>/dev/null
  [ -d net ] && "$CURLEW" testnet down --directory net >/dev/null 2>&1
  cd / && rm -rf "$work_directory"
}
# The arguments are additional options of `testnet up`.
start_testnet() {
  ip link set lo up
  export CURLEW_TESTNET=$PWD/net
  run_curlew testnet up --nodes 4 --operators 3 --base-port "$BASE_PORT" --detach "$@"
  export CURLEW_CONFIG=$PWD/net/client.toml
}

start_testnet
printf '%s,192.0.2.1\n' 10.0.{1..3}.0/24 >routes.csv
wait_until 60 "$CURLEW" route import routes.csv || abort_setup "the import failed"
"$CURLEW" route export >export.csv || abort_setup "the export failed"
head -n $((3 + ${CONTROL:-0})) export.csv >cut.csv
"$CURLEW" route import --replace cut.csv
exit_code=$?
[ "$exit_code" = 0 ] || [ "$exit_code" = 2 ] || abort_setup "--replace exited with $exit_code"
"$CURLEW" route export --json >table.json || abort_setup "the second export failed"
report_result "3 routes" "$(jq .route_count table.json) routes"
