#!/bin/bash
# An invalid backup is refused without taking much memory.
# Trigger: a backup of about 20 kB has a genuine certificate and a delta that declares 512 MiB of columns. `admin restore` decompresses all of it
# before it refuses the file. The same file format allows over 10 GB. CONTROL=1 declares 1 MiB.
source "$(dirname "$0")/setup/common.sh"
ip link set lo up
declare -A process_ids=()
remove_resources() {
  { kill -KILL "${process_ids[@]}"; wait; } 2>/dev/null
  cd / && rm -rf "$work_directory"
}
get_http() { curl -sS --fail-with-body --max-time 3 "http://127.0.0.1:$((BASE_PORT + 3 * $1 + 2))$2"; }
# Writes the key and the configuration of each node index.
create_nodes() {
  for index; do
    mkdir "node-$index"
    run_curlew admin generate-key node "node-$index/node.key"
    printf '%s\n' 'cluster_file = "cluster.toml"' 'key_file = "node.key"' 'data_directory = "data"' \
      "peer_listen = \"127.0.0.1:$((BASE_PORT + 3 * index + ${peer_port_offset:-0}))\"" "api_listen = \"127.0.0.1:$((BASE_PORT + 3 * index + 1))\"" \
      "http_listen = \"127.0.0.1:$((BASE_PORT + 3 * index + 2))\"" >"node-$index/node.toml"
  done
}
# Lists each node index in a region of its own.
write_specification() {
  printf '%s\n' 'administrators = ["alice.key.pub"]' 'authorities = ["authority.key.pub"]' \
    '[[operators]]' 'name = "noc"' 'public_key_file = "noc.key.pub"' 'scopes = ["0.0.0.0/0", "::/0"]' \
    '[[operators]]' 'name = "lab"' 'public_key_file = "lab.key.pub"' 'scopes = ["0.0.0.0/0", "::/0"]'
  for index; do
    printf '%s\n' '[[nodes]]' "name = \"node-$index\"" "region = \"region-$index\"" "public_key_file = \"node-$index/node.key.pub\"" \
      "peer_address = \"127.0.0.1:$((BASE_PORT + 3 * index))\"" "api_address = \"127.0.0.1:$((BASE_PORT + 3 * index + 1))\""
  done
} >specification.toml
# The arguments are the client's name and the index of its region.
create_client() {
  cp cluster.toml "$1-cluster.toml"
  printf '%s\n' "cluster_file = \"$1-cluster.toml\"" 'credential_file = "noc.pem"' 'operator_key_file = "noc.key"' \
    "state_directory = \"$1-state\"" ${2:+"region = \"region-$2\""} >"$1.toml"
}
start_nodes() {
  for index; do
    [ -f "node-$index/cluster.toml" ] || cp cluster.toml "node-$index/"
    "$CURLEW" node --config "node-$index/node.toml" >"node-$index/output.log" 2>>"node-$index/node.log" &
    process_ids[$index]=$!
  done
  for index; do wait_until 20 grep -q ^listening "node-$index/output.log" || abort_setup "$(tail -3 "node-$index/node.log")"; done
}
kill_processes() {
  for name; do { kill -KILL "${process_ids[$name]}"; wait "${process_ids[$name]}"; } 2>/dev/null; unset "process_ids[$name]"; done
}
wait_for_voting() { for index; do wait_until 30 get_http "$index" /ready/write || abort_setup "node-$index is not ready"; done; }
# Follows docs/deployment.md for the given node indexes.
deploy_cluster() {
  run_curlew admin generate-key administrator alice.key
  run_curlew admin generate-key operator noc.key --id 1
  run_curlew admin generate-key operator lab.key --id 2
  run_curlew admin generate-key authority authority.key
  run_curlew admin issue-credential noc.pem --authority authority.key --name noc
  create_nodes "$@"
  write_specification "$@"
  run_curlew admin assemble specification.toml --output cluster.toml
  run_curlew admin sign cluster.toml --key alice.key
  for index; do cp cluster.toml "node-$index/"; run_curlew admin init-node --config "node-$index/node.toml"; done
  start_nodes "$@"
  wait_for_voting "$@"
  create_client client "$1"
  create_client lab "$1"
  sed -i s/noc.key/lab.key/ lab.toml
  export CURLEW_CONFIG=$PWD/client.toml
}

deploy_cluster 0 1 2 3
run_curlew admin backup routes.backup
kill_processes 0 1 2 3
rm -r node-3/data
actual=$("$PYTHON" - "$CURLEW" <<'PYTHON'
import os, resource, struct, subprocess, sys, zlib, zstandard
column_bytes = 1 << 20 if os.environ.get("CONTROL") == "1" else 512 << 20
data = open("routes.backup", "rb").read()
payload = data[40:]
# The payload is the certificate, and the delta with its length.
offset = next(index for index in range(len(payload)) if int.from_bytes(payload[index : index + 4], "little") == len(payload) - index - 4)

def encode_integer(value):
    length = (value.bit_length() + 7) // 8
    return bytes([247 + length]) + value.to_bytes(length, "big")

compressor = zstandard.ZstdCompressor(level=1).compressobj()
frame = b"".join(compressor.compress(bytes(1 << 20)) for _ in range(column_bytes >> 20)) + compressor.flush()
delta = b"\1" + encode_integer(100_000_000) + bytes(8) + encode_integer(column_bytes) + frame
payload = payload[:offset] + struct.pack("<I", len(delta)) + delta
header = b"CURLEWFR" + struct.pack("<QI", len(payload), zlib.crc32(payload))
with open("crafted.backup", "wb") as file:
    file.write(data[:16] + header + struct.pack("<I", zlib.crc32(header)) + payload)
subprocess.run([sys.argv[1], "admin", "restore", "crafted.backup", "--config", "node-3/node.toml"])
resident_mib = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss >> 10
print("under 256 MiB" if resident_mib < 256 else f"{resident_mib} MiB")
PYTHON
) || abort_setup "the backup was not built"
report_result "under 256 MiB" "$actual"
