# Testnet addressing and process ownership

These choices were reasoned about and then tested. The alternatives were not built.

**Addressing.** The proxy must know the sender's region, within 1,000 ports. A port per pair of nodes needs 14,280 at 120 nodes, and a port per region and
node needs 960 before the nodes get any. A header added by the nodes would put test code in the product. So one UDP port represents each node, the source
port identifies the sender, and the proxy forwards from the sender's own proxy port. TCP clients have no known source port, so the listener's address
127.0.R.1 carries the region. That makes three ports per node.

**TCP.** The kernel completes a loopback handshake before the proxy sees it, so `connect` cannot be delayed. The proxy waits one round trip before it reads,
which costs a client that speaks first the same time. During a cut it stops reading, so memory stays bounded by one window per direction. A proxied
connection costs two descriptors: with this machine's limit of 20,000 that allows about 9,400, and larger subscriber tests must use the nodes' direct addresses.

**No orphans.** A SIGKILLed supervisor must not leave 120 nodes that hold ports.

| Option | Verdict |
| --- | --- |
| Clean up on drop or on a signal | Misses SIGKILL |
| Nodes exit when a pipe closes | Misses paused nodes, and puts test code in the product |
| `PR_SET_PDEATHSIG` in a `pre_exec` hook | Needs `unsafe`, and makes Rust use `fork`, which write-protects the memory of the process that runs the proxy, during a measurement |
| **`setpriv --pdeathsig KILL`, then `nice`** | Chosen. Needs util-linux, and costs two more `exec` calls per start |

The signal follows the parent *thread*. A testnet started from a thread pool would lose its nodes when that thread retires, so one dedicated thread spawns all
of them, and a test starts a testnet from a thread that then ends.

**Ports in tests.** Binding port 0 cannot reserve 1,000 consecutive ports, and lock files leak across users and network namespaces. A block is reserved by
an abstract Unix socket name, which has the scope of the ports and ends with the process.
