# Journal

Each entry records one design decision or bug: the problem, the options with their numbers, and what failed. An entry describes the code of its time.
The [manual](../README.md#manual) describes the present, and the status says what became of a decision. A *measurement* or *review* decides nothing by itself.
Every reader, reviewer and tester that an entry mentions is a model.

## Goals and design reviews

| Entry | Subject | Status |
| --- | --- | --- |
| [001](001-main-job-and-target.md) | Main job and target | In use |
| [002](002-one-active-proposer.md) | One active proposer | In use |
| [150](150-leaderless-fast-path.md) | The leaderless fast path | Rejected |
| [220](220-platform-assumptions.md) | Assumptions about files, transports, netlink and MRT | Review |
| [230](230-design-review.md) | Review of the design | Review |
| [390](390-crates-by-job.md) | Crates by job, and files of the release as a fixture | In use |
| [1282](1282-the-size-of-the-product.md) | The size of the product: a miss | Measurement |
| [1520](1520-the-manual-read-without-the-code.md) | The manual, read without the code | Review |
| [1522](1522-what-a-smaller-product-would-lose.md) | What a smaller product would lose | Measurement |

## Safety and restarts

| Entry | Subject | Status |
| --- | --- | --- |
| [003](003-restart-fence.md) | Acceptor rule and restart fence | In use |
| [006](006-stream-on-the-decided-table.md) | An acceptor builds on its own decided table | In use |
| [070](070-model-check.md) | A model check that fits in CI | In use |
| [1020](1020-the-safety-crate.md) | The safety crate | In use |

## Proposers, timeouts and attacks

| Entry | Subject | Status |
| --- | --- | --- |
| [004](004-proposer-change.md) | Changing the proposer | Partly replaced by [1220](1220-a-standby-proposer.md) |
| [007](007-term-beacon-and-placement.md) | An unpredictable proposer in a chosen region | In use |
| [094](094-bans-between-honest-nodes.md) | Forwarded requests made honest nodes ban each other | Replaced by [260](260-progress-design.md) |
| [097](097-liars-on-real-processes.md) | 39 liars on real processes | Measurement |
| [100](100-invalid-signatures-and-aggregators.md) | Invalid signatures, and faulty aggregators | In use |
| [101](101-floods.md) | Floods | Partly replaced by [260](260-progress-design.md) |
| [102](102-deadline-ticks.md) | Spending the tick on the requests that set p99 | In use |
| [104](104-tick-per-host.md) | A tick that depends on how many nodes share a host | In use |
| [160](160-liveness-review.md) | Defects found by a review of the liveness rules | Review |
| [161](161-timeouts-on-long-links.md) | Timeouts for round trips above 180 ms | Partly replaced by [1420](1420-a-measured-delay-bound.md) |
| [231](231-faked-load.md) | A proposer can fake load | Replaced by [260](260-progress-design.md), [1000](1000-lanes.md) |
| [260](260-progress-design.md) | Progress from batches, announcements and one delay bound | Partly replaced by [1000](1000-lanes.md) |
| [261](261-peak-on-one-machine.md) | What Peak load on real processes found | Measurement |
| [262](262-peak-on-separate-machines.md) | The new protocol collapsed on 24 machines | Measurement |
| [411](411-own-complaints-and-overload.md) | Own complaints, a decaying deadline, and overload | Replaced by [1000](1000-lanes.md) |
| [412](412-peak-under-attack-at-120-nodes.md) | The new progress rules at 120 nodes | Measurement |
| [413](413-runs-at-16-nodes.md) | Every run of the new progress rules at 16 nodes | Measurement |
| [472](472-slow-links-and-overload.md) | Slow links in the simulator | Withdrawn |
| [483](483-backoff-and-slow-links.md) | When to back off, and why slow links still collapse | Replaced by [1000](1000-lanes.md) |
| [484](484-a-flood-that-was-banned.md) | A flood that was banned at once | Measurement |
| [485](485-runs-with-the-backlog-window.md) | Runs at 16 nodes with the backlog window | Measurement |
| [441](441-placement-and-nodes-that-cannot-propose.md) | Placement and nodes that cannot propose | In use |
| [1000](1000-lanes.md) | Lanes: data without the proposer | Partly replaced by [1201](1201-no-window-for-forwards.md), [1400](1400-windows-from-the-service-rate.md) |
| [1023](1023-a-flood-of-valid-requests.md) | A flood of valid requests | In use |
| [1220](1220-a-standby-proposer.md) | A standby proposer | In use |
| [1221](1221-shorter-elections.md) | Shorter elections, and what a heal waits for | Partly replaced by [1420](1420-a-measured-delay-bound.md) |
| [1420](1420-a-measured-delay-bound.md) | A measured delay bound | In use |
| [1421](1421-a-term-change-repeats-no-join.md) | A term change repeats no join | In use |
| [1422](1422-faulty-successors-and-a-lost-standby.md) | Faulty successors, and a standby that stays down | In use |
| [1423](1423-mutations-and-model-check-with-lanes.md) | The mutations and the model check with lanes | In use |
| [1611](1611-mutations-model-check-and-seeds.md) | The mutations, the model check and the seeds at `4001e764` | Measurement |
| [1201](1201-no-window-for-forwards.md) | No window for forwards | Partly replaced by [1166](1166-the-cost-of-lanes-at-full-size.md), [1400](1400-windows-from-the-service-rate.md) |

## Overload and admission

| Entry | Subject | Status |
| --- | --- | --- |
| [103](103-overload-on-separate-machines.md) | Overload on separate machines | Replaced by [350](350-admission-window.md) |
| [105](105-retry-storms.md) | 20,000 signatures per second on separate machines | Replaced by [410](410-fixed-streams-and-hedges.md) |
| [330](330-fair-server-limits.md) | Fair limits instead of fixed ones | In use |
| [350](350-admission-window.md) | One admission window, and credit that reserves nothing | Partly replaced by [1000](1000-lanes.md), [1400](1400-windows-from-the-service-rate.md) |
| [410](410-fixed-streams-and-hedges.md) | Fixed streams and hedged requests | Replaced by [1040](1040-seven-failover-rules.md) |
| [482](482-a-backlog-that-yields.md) | A backlog that yields to new requests | Withdrawn |
| [440](440-rate-limits-across-restarts.md) | Rate limits across restarts | In use |
| [1400](1400-windows-from-the-service-rate.md) | Windows from the service rate | In use |
| [1168](1168-what-ends-terms-under-bulk-and-collusion.md) | What ends terms under Bulk and collusion | In use |
| [1401](1401-a-busy-operator-takes-the-lane.md) | A busy operator takes the lane | In use |
| [1402](1402-a-flood-in-the-first-honest-term.md) | A flood in the first honest term | Open |

## The table

| Entry | Subject | Status |
| --- | --- | --- |
| [010](010-trie-layout.md) | Trie layout | In use |
| [011](011-join-speed.md) | Join speed | In use |
| [012](012-chunks-and-deltas.md) | Chunks and deltas | In use |
| [013](013-longest-match.md) | Longest match and proof speed | In use |
| [110](110-version-tree.md) | A version tree instead of reference counts | In use |
| [111](111-node-hash.md) | BLAKE3 for trie nodes, and leaves of 16 | In use |
| [112](112-node-memory.md) | Slabs on huge pages | In use |
| [115](115-direct-lookup.md) | Arrays for IPv4 lookups | In use |
| [116](116-parallel-join.md) | Two threads for large joins | In use |
| [170](170-memory-hash-and-log-review.md) | Review of the trie's memory, its hashes and the log | Review |
| [186](186-ipv6-lookups.md) | IPv6 lookups, and the cost of a call | In use |
| [191](191-batched-node-hashes.md) | Hashing trie nodes in batches | Partly replaced by [212](212-two-optimizations-removed.md) |
| [1080](1080-origins.md) | Origins, leases and drains | In use |
| [1321](1321-what-origins-left-open.md) | What origins left open | In use |
| [1501](1501-two-unexplained-trials-of-origins.md) | Two unexplained trials of origins, and their cost at Peak | Measurement |
| [1623](1623-a-second-expiry-after-a-heal.md) | A second expiry after a heal | In use |

## Cryptography and credentials

| Entry | Subject | Status |
| --- | --- | --- |
| [020](020-certificate-verification.md) | Certificate verification | In use |
| [021](021-term-beacon-library.md) | The library for the term beacon | In use |
| [022](022-cluster-file-checks.md) | Who checks proofs of possession | In use |
| [023](023-request-encoding.md) | Request encoding | In use |
| [032](032-credentials.md) | TLS identities and revocation | In use |
| [114](114-operator-signatures.md) | The cost of one signature per update | Partly replaced by [1060](1060-signatures-with-ifma.md) |
| [210](210-cryptography-review.md) | Review of the cryptographic assumptions | Review |
| [371](371-prepared-keys.md) | Decompress operators' keys once | Withdrawn |
| [480](480-node-cpu-at-peak.md) | A node's processor time at Peak | Measurement |
| [481](481-cost-of-the-load.md) | What the load costs at Peak | Measurement |
| [395](395-route-types-and-policy-encoding.md) | Route types and policy without changing existing bytes | In use |
| [1060](1060-signatures-with-ifma.md) | Signatures with AVX-512 IFMA | In use |

## Transport between nodes

| Entry | Subject | Status |
| --- | --- | --- |
| [005](005-transport.md) | QUIC through a UDP proxy | In use |
| [045](045-connections-through-cuts.md) | Keep QUIC connections through a cut | In use |
| [046](046-peer-memory-bounds.md) | Bound real memory, and overcommit flow-control windows | In use |
| [047](047-event-scheduling.md) | Scheduling peers on the protocol thread | In use |
| [048](048-mesh-wake-ups.md) | Packets and wake-ups per small message | In use |
| [372](372-congestion-control.md) | Congestion control without slow start | Partly replaced by [1061](1061-the-mesh-against-quinn.md) |
| [1061](1061-the-mesh-against-quinn.md) | The mesh against quinn's source | In use |
| [1261](1261-a-policer-with-a-small-bucket.md) | A policer with a small bucket | In use |

## Storage

| Entry | Subject | Status |
| --- | --- | --- |
| [053](053-log-format.md) | The log: one frame per sync, in two reused files | In use |
| [054](054-fuzzy-snapshots.md) | Fuzzy snapshots and the log limit | In use |
| [113](113-snapshot-and-log-cost.md) | The CPU cost of snapshots and the log | In use |
| [1063](1063-building-the-table-once.md) | Building the table once in a restart | In use |
| [1280](1280-one-store.md) | One store | In use |

## Catch-up

| Entry | Subject | Status |
| --- | --- | --- |
| [024](024-sharing-catch-up.md) | One copy per returning region | In use |
| [025](025-catch-up-timeouts.md) | Telling a silent source from a slow link | In use |
| [041](041-resuming-after-a-crash.md) | Resuming a transfer after a crash | In use |
| [042](042-slow-chunk-sources.md) | Sources that are slow on purpose | Partly replaced by [1281](1281-one-table-transfer.md) |
| [098](098-rejoin-on-real-processes.md) | A rejoin on real processes | Measurement |
| [120](120-small-differences.md) | Sending only the records that differ | In use |
| [121](121-cost-of-a-full-rejoin.md) | What a full rejoin costs the other regions | Measurement |
| [123](123-bandwidth-probes.md) | Measuring a link before hedging on it | In use |
| [125](125-serving-allowances.md) | A long-run limit on catch-up work | In use |
| [1281](1281-one-table-transfer.md) | One table transfer, and a race in place of its timeout | In use |

## Epoch changes

| Entry | Subject | Status |
| --- | --- | --- |
| [080](080-beacon-shares-in-the-cluster-file.md) | Beacon shares travel inside the cluster file | In use |
| [081](081-epoch-handover.md) | An epoch change moves a delta, not a table | In use |
| [082](082-following-the-chain.md) | How clients, relays and nodes learn of an epoch | In use |
| [083](083-tombstone-collection.md) | Readers discard their table at a tombstone collection | Partly replaced by [1124](1124-a-lagging-tombstone-collection.md) |
| [084](084-seal-checks.md) | Testing the seal rules | In use |
| [095](095-one-cluster-file-per-epoch.md) | One cluster file per epoch | In use |
| [130](130-fetching-the-starting-table.md) | Every honest member can start a new epoch | In use |
| [131](131-epoch-change-under-replay.md) | The commit gap of an epoch change, over the wide area | Partly replaced by [1123](1123-connections-that-outlive-an-epoch.md) |
| [132](132-epochs-in-the-model-and-simulator.md) | Epoch changes in the model check and the simulator | In use |
| [211](211-proving-the-starting-root.md) | Signers verify the starting root | In use |
| [1120](1120-the-receipt-delay-counts-from-the-heal.md) | The receipt delay counts from the heal | In use |
| [1123](1123-connections-that-outlive-an-epoch.md) | Connections that outlive an epoch | In use |
| [1124](1124-a-lagging-tombstone-collection.md) | A lagging tombstone collection | In use |
| [1320](1320-a-drain-before-the-seal.md) | A drain before the seal | In use |
| [1500](1500-the-pause-of-an-epoch-change.md) | The pause of an epoch change | In use |

## Clients

| Entry | Subject | Status |
| --- | --- | --- |
| [030](030-client-failover.md) | Client failover without a retry storm | Replaced by [410](410-fixed-streams-and-hedges.md) |
| [031](031-client-height-floor.md) | The height that a client must not go below | In use |
| [086](086-python-client.md) | A second client, from the documents alone | Partly replaced by [1140](1140-python-binds-the-rust-client.md) |
| [310](310-fresh-reads.md) | Fresh reads | In use |
| [311](311-undecided-writes.md) | Cancelling an undecided write | In use |
| [430](430-the-time-of-a-write.md) | Where a writer takes the time from | Partly replaced by [1042](1042-a-command-overlaps-its-clock-comparison.md) |
| [431](431-rank-at-issue.md) | Ranking a change by the instant of its issue | In use |
| [432](432-writes-on-a-full-disk-or-table.md) | Writes with a full disk, a full table or a blocked pipe | In use |
| [321](321-python-client-follows-the-table.md) | The Python client: hostile replies, epochs and the whole table | Replaced by [1140](1140-python-binds-the-rust-client.md) |
| [351](351-stream-failover.md) | Failover of a stream | Replaced by [410](410-fixed-streams-and-hedges.md) |
| [1040](1040-seven-failover-rules.md) | Failover on nine streams | In use |
| [1041](1041-timeouts-on-a-slow-link.md) | Timeouts on a slow link | In use |
| [1042](1042-a-command-overlaps-its-clock-comparison.md) | A command overlaps its clock comparison with its write | In use |
| [1043](1043-the-clients-processor-time.md) | The client's processor time | Measurement |
| [1240](1240-clients-left-a-busy-region.md) | Clients left their region whenever the whole cluster was late | In use |
| [1460](1460-copies-in-a-stall.md) | Clients amplified a stall | In use |
| [1462](1462-the-harness-at-peak.md) | What the harness's 6.4 cores do | Measurement |
| [1244](1244-a-fixed-end-of-the-backlog.md) | A fixed end of the backlog | In use |
| [1610](1610-the-order-of-requests-after-an-outage.md) | The order of requests after an outage | In use |
| [1242](1242-the-python-client-on-an-idle-host.md) | The Python client on an idle host | In use |
| [1241](1241-a-faster-signer.md) | A faster signer, and what a request still costs its client | In use |
| [1140](1140-python-binds-the-rust-client.md) | The Python client binds the Rust one | In use |
| [1141](1141-fork-with-rust-threads.md) | `fork` with Rust threads | In use |

## Import, export, BGP and history

| Entry | Subject | Status |
| --- | --- | --- |
| [033](033-import-and-export.md) | Bulk import and router exports | In use |
| [065](065-strict-mrt-decoder.md) | An own MRT decoder, and what an import refuses | In use |
| [066](066-real-files-on-16-nodes.md) | Real routing files on 16 nodes | Measurement |
| [312](312-exports.md) | Exports that cannot destroy routes | In use |
| [320](320-ambiguous-route-files.md) | Route files with two readings | In use |
| [380](380-bgp-library.md) | Which part of a BGP library to use | In use |
| [381](381-bgp-ownership.md) | Which routes a gateway may withdraw | Partly replaced by [421](421-bgp-ownership-by-route.md) |
| [420](420-bgp-exports-lose.md) | An exported route must lose to its source | In use |
| [421](421-bgp-ownership-by-route.md) | A gateway owns a route, not a signature | In use |
| [422](422-bgp-path-to-nodes.md) | Keeping a gateway's path to the nodes | Partly replaced by [1301](1301-control-prefixes.md) |
| [423](423-bgp-error-handling.md) | Decoding UPDATE messages, and when stale routes go | In use |
| [460](460-version-tags-for-imported-routes.md) | Showing in the table that a route is imported | In use |
| [385](385-archive-and-revert.md) | The archive, and what a revert restores | In use |
| [433](433-commands-that-destroyed-routes.md) | Commands that took missing data for absent routes | In use |
| [1162](1162-large-imports-and-streams.md) | Large imports and streams | In use |
| [1461](1461-an-import-used-one-lane.md) | An import used one lane | In use |
| [1243](1243-the-phases-of-large-writes.md) | The phases of large writes, of a BGP import and of `route add` | In use |
| [1630](1630-a-bgp-import-on-one-task.md) | A BGP import on one task | In use |
| [1631](1631-the-final-figures-of-commands-and-clients.md) | The final figures of commands and clients | Measurement |

## Relays and subscriptions

| Entry | Subject | Status |
| --- | --- | --- |
| [035](035-delta-fan-out.md) | Fan-out without queues | Partly replaced by [1300](1300-a-log-of-encoded-deltas.md) |
| [036](036-follower-failover.md) | When a relay leaves its source, and how it loads a table | In use |
| [037](037-relay-storage.md) | The relay syncs before it serves | Partly replaced by [1102](1102-pacing-and-relay-trees.md) |
| [039](039-reconnect-storms.md) | A reconnect storm did not converge | In use |
| [043](043-followers-under-overload.md) | Followers left working connections under overload | In use |
| [122](122-relay-latency.md) | From a certificate to a relay | Partly replaced by [1102](1102-pacing-and-relay-trees.md) |
| [171](171-review-of-readers.md) | Review of catch-up, followers, kernel routes and the handover | Review |
| [303](303-relay-rollback-and-age.md) | A relay's rollback and age | In use |
| [332](332-releasing-every-view.md) | Releasing every view | Partly replaced by [1102](1102-pacing-and-relay-trees.md) |
| [370](370-decoded-delta-size.md) | Limit what a delta decodes to | In use |
| [1100](1100-shared-snapshots.md) | Transfers share one encoded table | In use |
| [1101](1101-delivery-confirmation.md) | Delivery confirmation | In use |
| [1102](1102-pacing-and-relay-trees.md) | Pacing, and views in a relay tree | Partly replaced by [1640](1640-subscribers-and-commit-latency.md) |
| [1300](1300-a-log-of-encoded-deltas.md) | A log of encoded deltas | In use |
| [1480](1480-the-cost-of-a-subscriber.md) | The cost of a subscriber | In use |
| [1640](1640-subscribers-and-commit-latency.md) | Subscribers and commit latency | In use |

## Kernel routes

| Entry | Subject | Status |
| --- | --- | --- |
| [038](038-kernel-routes.md) | Kernel routes and local failover | Partly replaced by [040](040-nexthop-objects.md) |
| [040](040-nexthop-objects.md) | Kernel failover through nexthop objects | Partly replaced by [124](124-kernel-failover-by-deletion.md), [301](301-failback-by-redirection.md) |
| [124](124-kernel-failover-by-deletion.md) | Kernel failover by deleting a group member | Partly replaced by [301](301-failback-by-redirection.md) |
| [300](300-next-hop-resolver.md) | One next-hop resolver | In use |
| [301](301-failback-by-redirection.md) | Kernel failback by redirecting a member | In use |
| [302](302-pins.md) | The path to the sources | Replaced by [1301](1301-control-prefixes.md) |
| [1301](1301-control-prefixes.md) | Control prefixes | In use |
| [1482](1482-second-reading-of-control-prefixes.md) | Second reading of the control prefixes' tests | Review |
| [396](396-weights-and-backups-in-the-kernel.md) | Weights and backups in the kernel | In use |
| [442](442-failed-gateways.md) | Gateways that answer no neighbor request | In use |
| [443](443-sharing-the-kernel.md) | Sharing the kernel with daemons and policy rules | In use |
| [1103](1103-kernel-audits.md) | The kernel table: audits, the backlog and drains | Partly replaced by [1302](1302-kernel-routes-from-deltas.md) |
| [1302](1302-kernel-routes-from-deltas.md) | Kernel routes from deltas | In use |
| [1481](1481-a-relays-processor-time.md) | A relay's processor time, and its first load | Partly replaced by [1622](1622-what-bounds-a-relay.md) |
| [1620](1620-whose-clock-is-wrong.md) | Whose clock is wrong at a relay's start | In use |
| [1621](1621-a-gateways-fallback-path.md) | A gateway's fallback path to the nodes | In use |
| [1622](1622-what-bounds-a-relay.md) | What bounds a relay's cores and its first load | In use |

## Operation

| Entry | Subject | Status |
| --- | --- | --- |
| [091](091-debian-package.md) | The Debian package | In use |
| [133](133-following-the-manual.md) | Following the manual with real tools | Review |
| [240](240-runbooks-in-sequence.md) | Following the runbooks in sequence | Review |
| [331](331-counting-voters.md) | Counting voters, not reachable nodes | Partly replaced by [1121](1121-one-reason-for-not-voting.md) |
| [444](444-readiness-that-predicts-writes.md) | Readiness that predicts writes | In use |
| [1121](1121-one-reason-for-not-voting.md) | One reason for not voting | In use |
| [1122](1122-one-command-per-change.md) | One command per routine change | In use |

## Performance

| Entry | Subject | Status |
| --- | --- | --- |
| [008](008-baseline.md) | The baseline | Measurement |
| [009](009-full-load-on-32-cores.md) | Full load on 32 shared cores | Measurement |
| [106](106-baseline-and-final.md) | The baseline against the final code | Measurement |
| [142](142-benchmark-commands.md) | One command per performance table | In use |
| [143](143-read-path.md) | Reads with proof per core | In use |
| [180](180-signature-load.md) | 20,000 signatures per second | Measurement |
| [185](185-calls-in-the-connection-task.md) | Calls in the connection's task | In use |
| [190](190-highest-rate.md) | 400,000 updates per second | In use |
| [212](212-two-optimizations-removed.md) | Two optimizations removed | In use |
| [1062](1062-the-ingress-without-a-batch-timer.md) | The ingress without a batch timer | In use |
| [1260](1260-processor-time-of-a-node.md) | A node's processor time | In use |
| [1440](1440-fewer-pairings.md) | Fewer pairings, and a shorter tick | In use |
| [1441](1441-verification-jobs-and-the-protocol-thread.md) | Verification jobs, and the protocol thread's cost per request | In use |
| [1641](1641-what-bounds-a-node.md) | What bounds a node's cores, its ingress and its request rate | Measurement |
| [1160](1160-where-the-time-goes.md) | Where the time goes at full size | Measurement |
| [1164](1164-peak-on-one-machine-with-lanes.md) | Peak on one machine was slower with lanes | Measurement |
| [1165](1165-failover-and-load-at-full-size.md) | Failover and load at full size | Measurement |
| [1166](1166-the-cost-of-lanes-at-full-size.md) | Why a healthy cluster collapsed at full size | In use |
| [1167](1167-the-long-run-at-full-size.md) | Faults at full size, and a power loss | Measurement |
| [1169](1169-the-final-figures-at-full-size.md) | The final figures at full size | Measurement |

## Simulator, testnet and replay

| Entry | Subject | Status |
| --- | --- | --- |
| [055](055-simulator-oracle.md) | What the simulator checks, and whether it can fail | In use |
| [056](056-holes-found-by-the-simulator.md) | Holes found by the simulator | Measurement |
| [063](063-proxy-timing.md) | The proxy's timing and CPU cost | In use |
| [064](064-testnet-supervisor.md) | Testnet addressing and process ownership | In use |
| [090](090-fuzz-targets.md) | Fuzz targets that get past checksums and signatures | In use |
| [140](140-harness-cost.md) | What the harness costs | Measurement |
| [141](141-replay-on-several-machines.md) | Replay on several machines | In use |
| [340](340-scenario-matrix.md) | Scenarios as one matrix | In use |
| [341](341-views-behind-a-one-way-cut.md) | New views behind a one-way cut | In use |
| [360](360-costs-in-the-simulator.md) | Costs in the simulator | In use |
| [362](362-what-the-simulator-found.md) | What the simulator found in the new protocol | Measurement |
| [450](450-the-real-dispatcher-in-the-simulator.md) | The real dispatcher in the simulator | In use |
| [451](451-faulty-successors-and-new-attackers.md) | Faulty successors, and attackers for hedges and deadlines | In use |
| [1021](1021-the-table-of-loads.md) | The table of loads | Measurement |
| [1200](1200-uneven-machines.md) | Uneven machines in the simulator, and why a rewrite failed | Partly replaced by [1400](1400-windows-from-the-service-rate.md) |
| [1022](1022-attacks-on-lanes.md) | Attacks on lanes | Review |
| [1161](1161-tests-side-by-side.md) | Tests side by side | In use |

## Audits and reviews of tests

| Entry | Subject | Status |
| --- | --- | --- |
| [071](071-history-checker-review.md) | Can the history checker fail? | Review |
| [087](087-independent-audit.md) | An audit that shares no code with the system | In use |
| [096](096-overload-retry-test.md) | The overload retry test depended on machine speed | In use |
| [162](162-mutations-and-changed-tests.md) | Whether the tests still fail when they should | Review |
| [200](200-second-audit-of-the-promises.md) | The second audit of the promises | Review |
| [241](241-second-reading-of-replay.md) | Second reading of replay | Review |
| [250](250-second-reading-of-review-fixes.md) | A second reading of the review fixes | Review |
| [251](251-tests-that-the-reviews-weakened.md) | Tests that the reviews had weakened | Review |
| [361](361-porting-the-fault-tests.md) | Porting the fault tests to batches and announcements | Review |
| [400](400-second-reading-of-changed-fault-tests.md) | Second reading of the changed fault tests | Review |
| [401](401-known-faults-as-a-user.md) | The known faults, repeated as a user | Review |
| [402](402-restoring-the-weakened-tests.md) | Restoring the weakened tests | Review |
| [403](403-resubmitting-after-an-ingress-restart.md) | Resubmitting after an ingress restart | In use |
| [461](461-second-reading-of-the-gateway.md) | A second reading of the gateway and the writers | Review |
| [470](470-elections-while-nodes-restart.md) | Elections while nodes restart | In use |
| [1163](1163-second-reading.md) | Second reading of the tests that the redesigns changed | Review |
| [1340](1340-an-audit-of-the-features-since-0-4-0.md) | An audit of the features since 0.4.0 | In use |
| [1540](1540-an-audit-of-the-remaining-promises.md) | An audit of the remaining promises | In use |
| [1600](1600-the-audit-of-the-final-code.md) | The audit of the final code | Review |

## Bugs

*Open* means that the [known issues](../docs/known-issues.md) list the bug, or a part of it. A *limit* has a remainder that no fix can remove. A bug has *ended* if a redesign replaced its code.
Labels such as K55 or S14 are the names by which the entries refer to bugs.

### Agreement and latency

| Entry | Subject | Status |
| --- | --- | --- |
| [505](505-stalls-on-narrow-links.md) | Stalls on narrow links (K5) | Open |
| [514](514-hung-disk-during-a-cut.md) | A hung disk during a long cut (K14) | Fixed |
| [515](515-elections-across-a-cut-link.md) | Elections and cold starts across a cut link (K15) | Fixed |
| [540](540-expired-deficit.md) | An expired deficit returned (K40) | Fixed |
| [543](543-receipt-below-a-read.md) | Old disks, and a receipt below a read (K43) | Open |
| [544](544-high-boot-record.md) | K44: A high boot record kept a reinstalled node lost | Fixed |
| [548](548-import-beyond-the-entry-limit.md) | An import exceeded `max_entry_count` (K48) | Limit |
| [554](554-lagging-quorum.md) | Terms failed while a quorum caught up (K54) | Fixed |
| [555](555-latency-after-an-outage.md) | Slow writes after an outage (K55) | Open |
| [556](556-collusion-at-capacity.md) | A colluding operator slows honest writes (K56) | Open |
| [557](557-faulty-proposers-in-a-row.md) | Several faulty proposers in a row (K57) | Open |
| [558](558-starved-protocol-thread.md) | A shortage of processor time ended honest terms (K58) | Open |
| [559](559-exemptions-from-the-latency-promise.md) | Exemptions from the latency promise (K59) | Open |
| [600](600-clock-skew-stopped-elections.md) | Clock skew stopped elections (K100) | Fixed |
| [641](641-sealed-requests-were-free.md) | A request that the seal decided was not charged | Fixed |
| [642](642-long-wait-for-a-restarted-proposer.md) | A long wait for a restarted proposer | Fixed |
| [643](643-suspects-in-the-core.md) | Suspects in the core | Open |
| [744](744-a-sealed-withdrawal-is-not-charged.md) | A sealed withdrawal was not charged | Fixed |
| [800](800-a-large-request-and-a-cut-link.md) | A large request and a cut link | Fixed |
| [801](801-a-restarted-node-stayed-stopping.md) | A restarted node stayed "stopping" | Fixed |
| [803](803-a-proposer-that-backdates-most-views.md) | A proposer that backdates most views | Fixed |
| [804](804-timeouts-outlast-degraded-links.md) | Timeouts outlast degraded links | Ended by [1420](1420-a-measured-delay-bound.md) |
| [805](805-a-faulty-node-displaced-the-only-forwarder.md) | A faulty node displaced the only forwarder | Fixed |
| [806](806-selective-proposers.md) | Selective proposers (S9 to S11) | Open |
| [841](841-bans-outlasted-a-reinstallation.md) | K44: Bans outlasted a reinstallation | Fixed |
| [910](910-an-offer-got-only-one-conflict.md) | An offer was answered with only one conflict | Fixed |
| [911](911-slots-are-forgotten-at-a-restart.md) | Slots are forgotten at a restart (S35) | Ended by [1000](1000-lanes.md) |
| [912](912-votes-of-an-earlier-term-pass-the-rate-limit.md) | Votes of an earlier term pass the rate limit | Fixed |
| [913](913-three-attempts-at-latency-bugs.md) | Three attempts at open latency bugs: none kept | Open |

### Storage and restarts

| Entry | Subject | Status |
| --- | --- | --- |
| [522](522-newer-log-record-as-damage.md) | A newer release's log record counted as damage (K22) | Fixed |
| [539](539-checkpoint-loop.md) | Checkpoints in a loop (K39) | Fixed |
| [563](563-no-view-after-restart-in-new-epoch.md) | No view after a restart in a new epoch (K63) | Fixed |
| [572](572-interrupted-upgrade.md) | K72: An interrupted format upgrade could not be run again | Fixed |
| [577](577-a-backup-that-lacks-saved-updates.md) | A backup that lacks saved updates (K77) | Fixed |
| [578](578-a-backup-that-expands.md) | A backup that expands (K78, S45) | Fixed |
| [640](640-no-view-after-a-missed-epoch.md) | No view after a missed epoch | Fixed |

### Catch-up and transport

| Entry | Subject | Status |
| --- | --- | --- |
| [595](595-a-slow-period-stalls-catch-up.md) | A slow period stalls catch-up (K95) | Fixed |
| [596](596-a-delta-that-is-downloaded-many-times.md) | A delta that is downloaded many times (K96) | Fixed |
| [706](706-reordering-counted-as-loss.md) | Reordering counted as loss (S55) | Fixed |
| [723](723-liar-that-appears-fast.md) | A liar that appears fast stalled a transfer (F26) | Fixed |
| [724](724-catch-up-limits-in-an-outage.md) | No limit on catch-up during an outage (F20) | Fixed |
| [745](745-catching-up-to-an-unreachable-view.md) | Catching up to an unreachable view | Fixed |
| [900](900-a-transfer-after-a-restart-of-all-nodes.md) | A chunk transfer after a restart of all nodes (part of K55) | Open |
| [942](942-a-descheduled-node-downloads-a-delta-again.md) | A descheduled node downloads a delta again | Open |

### Servers and monitoring

| Entry | Subject | Status |
| --- | --- | --- |
| [503](503-malformed-status-details.md) | One response header stopped honest nodes | Fixed |
| [516](516-memory-outside-the-budgets.md) | Memory outside the server's budgets | Fixed |
| [517](517-transfers-over-time.md) | Four credentials held all table transfers | Fixed |
| [533](533-start-time-and-wrong-clocks.md) | The start time under a wrong clock | Fixed |
| [538](538-a-full-log-pipe.md) | A full log pipe stopped services | Fixed |
| [545](545-a-flood-of-handshakes.md) | Stalled handshakes from a writer's address | Open |
| [549](549-proposer-clock-as-latency.md) | The proposer's clock counted as latency (K49) | Fixed |
| [550](550-green-status-without-writes.md) | A green status while writes fail (K50) | Fixed |
| [551](551-two-wrong-alerts.md) | A missed gap alert, and a false one for standbys | Fixed |
| [707](707-a-yielded-transfer-was-aborted.md) | Starting relays aborted a running read | Fixed |
| [719](719-suspected-bugs-of-the-services.md) | Suspected bugs of the services that did not show | Fixed |
| [903](903-a-slow-clock-hid-a-nodes-age.md) | A slow clock hid the age of a node's view | Fixed |
| [946](946-low-priority-handshakes-exhaust-descriptors.md) | Low-priority handshakes exhaust the descriptors | Fixed |

### Epoch changes and recovery

| Entry | Subject | Status |
| --- | --- | --- |
| [506](506-forced-recovery-discards-data.md) | K6: A forced recovery discarded data that reachable nodes held | Fixed |
| [507](507-rerun-of-forced-change.md) | K7: The rerun of a forced change rolled a live cluster back | Fixed |
| [513](513-removed-node-never-learns.md) | K13: A removed or rotated node never learned the change | Fixed |
| [519](519-incomplete-chain.md) | K19: A replaced or damaged cluster file made intact data unreadable | Fixed |
| [520](520-epoch-without-certificate.md) | K20: An epoch without a certificate could not end | Fixed |
| [521](521-rotation-of-all-keys.md) | K21: Rotating all node keys stranded relays and clients | Fixed |
| [536](536-divided-keys.md) | K36: Two runs bound the keys to different files | Fixed |
| [537](537-hung-signer.md) | K37: A hung signer kept all nodes sealed | Fixed |
| [552](552-check-accepts-revoked-credential.md) | K52: `admin check` accepted a revoked credential | Fixed |
| [552](552-restart-after-sighup.md) | systemd would not restart after SIGHUP | Fixed |
| [564](564-full-disk-ignores-revocation.md) | K64: A node with a full disk ignored a revocation | Fixed |
| [568](568-survivor-one-epoch-behind.md) | K68: A survivor that had missed an epoch could not be recovered from | Fixed |
| [576](576-crashed-standby-never-joins.md) | K76: A new member that missed the cluster file never joined | Fixed |
| [681](681-votes-of-a-survivor-that-missed-an-epoch.md) | A forced recovery dropped the votes of a survivor that had missed an epoch | Fixed |
| [682](682-runs-that-share-only-remote-signers.md) | Two runs that share only remote signers divided the keys | Fixed |
| [683](683-a-survivor-that-returns-during-a-recovery.md) | A forced recovery discarded a survivor that returned during the run | Fixed |
| [684](684-one-poll-for-each-missed-epoch.md) | A returning node needed one poll for each missed epoch | Fixed |
| [685](685-a-failed-run-keeps-its-reservation.md) | A failed run made a running change fail | Fixed |
| [686](686-root-of-an-earlier-starting-table.md) | Nodes refused an earlier epoch's starting table | Fixed |
| [687](687-a-survivor-at-its-new-address.md) | A survivor at its new address counted as unreachable | Fixed |
| [688](688-a-rerun-drops-collected-votes.md) | The rerun of a forced change dropped the first run's votes | Fixed |
| [689](689-replacements-lack-the-retired-keys.md) | Replacements did not know the retired keys | Fixed |
| [690](690-a-lost-node-completes-the-quorum.md) | A change sealed too few voters | Fixed |
| [691](691-removed-nodes-without-a-path.md) | Removed nodes formed a second cluster | Open |
| [692](692-recovery-in-the-model.md) | The changed sealing rules in the model | Fixed |
| [693](693-latency-of-an-epoch-change.md) | The latency of an epoch change | Open |
| [694](694-suspects-in-administration.md) | Suspects in administration | Fixed |
| [710](710-a-misspelled-region.md) | A misspelled region passed `admin check` | Fixed |
| [802](802-an-unsynced-rename-in-a-forced-recovery.md) | An unsynced rename in a forced recovery | Fixed |
| [807](807-suspended-nodes-after-a-forced-recovery.md) | Suspended nodes after a forced recovery | Fixed |
| [842](842-one-key-evicted-starting-tables.md) | F17: One administrator key evicted the starting table | Fixed |
| [843](843-forged-cluster-files-delayed-the-true-one.md) | Forged cluster files delayed the true one | Fixed |
| [844](844-a-large-cluster-file-left-nodes-sealed.md) | A cluster file above 2 MiB left the nodes sealed | Fixed |
| [845](845-a-fast-clock-blocked-a-signer.md) | A coordinator with a fast clock blocked a signer | Fixed |
| [846](846-a-rotation-dropped-node-addresses.md) | A key rotation dropped `node_addresses` | Fixed |
| [847](847-a-waiting-standby-refused-the-plan.md) | A standby that had waited through an epoch change refused the plan | Fixed |
| [848](848-a-relay-refused-its-upstreams-new-authority.md) | A downstream relay never learned its upstream's new authority | Fixed |
| [849](849-skipped-cluster-files-offline.md) | Skipped cluster files without a node | Fixed |
| [850](850-a-rerun-waited-for-the-sealed-quorum.md) | A rerun waited for the quorum that it had sealed | Fixed |
| [894](894-an-address-that-one-epoch-lacks.md) | A configured address that one epoch lacks | Fixed |
| [930](930-a-survivor-with-another-authority.md) | A forced recovery left out a survivor with an earlier authority | Fixed |
| [931](931-a-recovery-that-lost-the-callers.md) | A second forced recovery ended the calls to removed nodes | Fixed |
| [932](932-an-epoch-change-through-node-addresses.md) | An epoch change ignored `node_addresses` | Fixed |
| [933](933-removed-nodes-after-a-healed-cut.md) | Removed nodes issued a receipt after a healed cut | Fixed |
| [935](935-leads-of-the-epochs-without-a-fix.md) | Leads on epoch changes without a fix | Fixed |
| [936](936-quorum-needs-a-node-that-missed-the-plan.md) | An epoch's quorum needs a node that missed the plan | Fixed |
| [937](937-calls-to-nodes-with-rotated-keys.md) | A forced recovery called nodes whose keys an ordinary change had rotated | Fixed |
| [938](938-the-remedy-for-a-tls-mismatch.md) | The remedy for a TLS mismatch left out a step | Fixed |
| [960](960-a-node-of-an-earlier-epoch.md) | A node of an earlier epoch counted as a liar (H3) | Fixed |
| [1521](1521-a-read-error-taken-for-damage.md) | A read error was taken for damage | Fixed |

### The order of writes

| Entry | Subject | Status |
| --- | --- | --- |
| [501](501-derived-writes-outrank-applied-ones.md) | Derived writes outranked applied ones (K1) | Fixed |
| [502](502-a-slow-read-outranks-a-later-write.md) | A slow read outranked a later write (K2) | Open |
| [508](508-versions-that-restart-in-an-epoch.md) | Versions that restarted in an epoch (K8) | Fixed |
| [511](511-replace-beside-an-earlier-import.md) | `--replace` beside an earlier import (K11) | Fixed |
| [512](512-clock-errors-below-500-ms.md) | Clock errors below 500 ms (K12) | Fixed |
| [541](541-decided-writes-reported-as-refused.md) | Decided writes that were reported as refused (K41) | Fixed |
| [560](560-an-expiry-that-one-node-reports.md) | An expiry that one node reports (K60) | Fixed |
| [562](562-a-refused-write-is-decided.md) | A refused write was decided (K62) | Fixed |
| [566](566-a-delayed-answer-confirms-a-wrong-clock.md) | A delayed answer confirmed a wrong clock (K66) | Fixed |
| [567](567-refusals-that-wait-for-each-other.md) | Refusals that waited for each other (K67) | Fixed |
| [581](581-a-drain-announces-a-cancelled-route.md) | A drain announced a cancelled route (K81) | Fixed |
| [588](588-refused-prefixes-stay-pending.md) | Refused prefixes stayed pending (K88) | Fixed |
| [589](589-a-withdrawal-ignores-a-new-record.md) | A withdrawal ignored a new record (K89) | Fixed |
| [590](590-an-unreadable-record-stops-writes.md) | An unreadable record stopped all writes (K90) | Fixed |
| [660](660-a-node-shares-the-writers-clock-error.md) | A node that shares the writer's clock error | Fixed |
| [661](661-a-wrong-clock-after-delayed-answers.md) | A wrong clock after delayed answers | Fixed |
| [662](662-a-change-takes-a-later-epoch.md) | A change took an epoch that began after its issue | Fixed |
| [664](664-a-cancelled-call-releases-its-lock.md) | A cancelled Python call released its lock too early | Fixed |
| [672](672-batches-compete-for-the-last-entry.md) | A stream's batches compete for the last entry | Fixed |
| [673](673-suspected-bugs-of-the-writers.md) | Suspected bugs of the writers that no writer can fix | Open |
| [674](674-a-dry-run-held-the-queue-lock.md) | A dry run held the queue lock | Fixed |
| [677](677-a-confirmed-expiry-ended-as-unavailable.md) | A confirmed expiry ended as `unavailable` | Fixed |
| [678](678-a-line-expires-after-a-collection.md) | A line expired after a collection had ended | Fixed |
| [742](742-two-lines-in-two-batches.md) | Two lines in two batches | Fixed |
| [760](760-an-outage-undoes-a-clock-correction.md) | An outage undid the correction of a clock | Fixed |
| [762](762-a-false-age-expires-a-write.md) | A false age expired a write, or restored a collected route | Fixed |
| [765](765-a-renewed-change-kept-a-future-version.md) | A renewed change kept a future version | Fixed |
| [820](820-a-line-that-is-read-late.md) | A stream's line outranked a later command (S22) | Fixed |
| [821](821-another-hosts-undecided-write.md) | Another host's undecided write undid a replacement (S14) | Open |
| [823](823-an-impossible-next-hop-stops-a-drain.md) | One stored route stopped a whole drain | Fixed |
| [825](825-a-drain-installs-a-refused-route.md) | A drain installed a route that a full table had refused | Fixed |
| [826](826-refused-records-accumulate.md) | Each retry on a full table left more records | Fixed |
| [827](827-leads-of-the-writers-without-a-fix.md) | Leads of the writers without a fix | Fixed |
| [840](840-writes-after-a-collection-expired.md) | Writes that were issued after a collection failed as expired | Fixed |
| [920](920-a-request-admitted-after-its-writer-ended.md) | A node admitted a request long after its writer had ended (S14) | Open |
| [921](921-a-step-of-all-clocks.md) | A step of all nodes' clocks reorders two writes | Open |

### The Rust client

| Entry | Subject | Status |
| --- | --- | --- |
| [546](546-fresh-reads-on-long-round-trips.md) | Fresh reads failed at round trips of 1 s | Fixed |
| [583](583-suspended-holder-of-height-lock.md) | A suspended process that holds the height file's lock | Fixed |
| [584](584-refusals-after-an-outage.md) | Refusals after an outage (K84) | Fixed |
| [591](591-two-forms-of-stored-cluster-files.md) | Two forms of stored cluster files (K91) | Fixed |
| [597](597-a-working-node-that-is-not-tried.md) | A working node that is not tried (K97) | Open |
| [634](634-locked-height-file-ends-a-watch.md) | A locked height file ended a watch | Fixed |
| [635](635-locked-height-file-loses-a-receipt.md) | A locked height file lost a receipt | Fixed |
| [665](665-a-receipts-height-was-not-synced.md) | A receipt's height was not fsynced | Fixed |
| [676](676-an-unanswered-handshake-counted-as-reached.md) | An unanswered handshake counted as a reached node | Fixed |
| [705](705-overloaded-with-a-slow-clock.md) | `overloaded` without a quorum, with a slow clock (S12) | Fixed |
| [722](722-second-transfer-after-the-first.md) | A transfer that started again after its end (F46) | Fixed |
| [824](824-a-write-does-not-follow-removed-nodes.md) | A write did not follow removed nodes | Fixed |
| [901](901-requests-stayed-in-an-ended-epoch.md) | Requests stayed on the streams of an ended epoch | Open |
| [1632](1632-an-expired-withdrawal-without-a-tombstone.md) | An expired withdrawal left no tombstone | Fixed |
| [941](941-an-export-over-a-slow-link.md) | An export over a slow link exits with 4 | Fixed |

### The Python client

| Entry | Subject | Status |
| --- | --- | --- |
| [561](561-python-refuses-writes-after-a-collection.md) | Python refused writes after a collection (K61) | Fixed |
| [565](565-python-keeps-silent-connections.md) | Python keeps silent connections (K65) | Fixed |
| [592](592-python-verifies-a-changed-receipt.md) | Python verifies a changed receipt (K92) | Fixed |
| [663](663-python-above-future-versions.md) | Python's writes above a version from the future | Fixed |
| [679](679-a-python-retry-outranks-a-later-write.md) | A Python retry outranked a later write | Fixed |
| [680](680-python-stays-on-a-stale-node.md) | The Python client stayed on a stale node | Fixed |
| [763](763-python-fails-late-on-silent-nodes.md) | A Python write failed late on silent nodes | Fixed |
| [766](766-python-carries-a-future-version.md) | Python carried a future version into the next epoch | Fixed |
| [822](822-python-signs-again-in-a-later-epoch.md) | Python signed a write again in too late an epoch | Fixed |
| [907](907-a-queued-calls-error-names-no-node.md) | A queued Python call's error named no node | Fixed |
| [922](922-python-writes-beside-a-full-table.md) | A full table delayed a Python client's other changes | Ended by [1140](1140-python-binds-the-rust-client.md) |
| [923](923-a-poll-restarted-slow-handshakes.md) | A Python client with slow handshakes never found the next epoch | Fixed |
| [924](924-a-swallowed-cancellation.md) | A Python watch stopped for ever after nodes restarted | Fixed |
| [925](925-python-bulk-calls-starve-each-other.md) | Concurrent Python bulk calls failed on a healthy cluster | Ended by [1140](1140-python-binds-the-rust-client.md) |
| [934](934-python-waits-for-a-hung-node.md) | A Python call waited for a hung node in an epoch change | Fixed |
| [944](944-python-ignores-unknown-configuration-fields.md) | Python ignores unknown configuration fields | Fixed |

### Import and export

| Entry | Subject | Status |
| --- | --- | --- |
| [542](542-an-export-cut-between-rows.md) | An export that is cut between rows (K42) | Fixed |
| [580](580-bgpdump-output-cut-inside-a-line.md) | `bgpdump -m` output that is cut inside a line (K80) | Fixed |
| [586](586-rows-before-a-repeated-header.md) | Rows before a repeated header (K86) | Fixed |
| [587](587-unknown-fields-of-a-json-document.md) | Unknown fields of a JSON document (K87) | Fixed |
| [593](593-routes-of-a-session-without-an-end.md) | Routes of a session without a recorded end (K93) | Fixed |
| [594](594-formula-errors-in-other-languages.md) | Formula errors in other languages (K94) | Fixed |
| [670](670-more-rows-skipped-as-comments.md) | More rows that were skipped as comments | Fixed |
| [671](671-two-bgp-peers-with-one-address.md) | Two BGP peers with one address | Fixed |
| [761](761-an-export-with-an-appended-column.md) | An export with an appended column was refused | Fixed |
| [764](764-an-appended-metric-was-ignored.md) | An appended metric was ignored | Fixed |

### The archive and `revert`

| Entry | Subject | Status |
| --- | --- | --- |
| [523](523-the-times-of-archived-views.md) | `revert` trusted forged and future timestamps | Fixed |
| [527](527-a-moved-open-segment.md) | The archiver appended to a moved segment | Fixed |
| [528](528-rollbacks-have-no-author.md) | `revert` took a forced recovery for an operator's change | Fixed |
| [529](529-a-collection-before-the-archive.md) | `revert` ignored collected withdrawals before the archive | Fixed |
| [530](530-a-repeated-revert.md) | A repeated `revert` restored the mistake | Fixed |
| [547](547-an-expired-segment-on-a-full-disk.md) | An expired segment blocked a full disk | Fixed |
| [569](569-since-at-the-end-of-a-gap.md) | `--since` at a gap's end undid the gap | Fixed |
| [570](570-a-wider-revert.md) | A wider `revert` kept the wrong route | Fixed |
| [571](571-a-gap-in-a-failover.md) | A change of source left no gap | Fixed |
| [573](573-a-removed-last-change.md) | `history` missed a removed change | Fixed |
| [574](574-retention-after-a-clock-jump.md) | A clock jump deleted the archive | Fixed |
| [701](701-a-revert-across-a-gap.md) | `revert` across a gap restored an older route with exit code 0 (S28) | Fixed |
| [702](702-a-newer-record-in-an-archive.md) | A newer release's record counted as damage in an archive | Fixed |
| [703](703-a-recovery-returns-to-a-withdrawal.md) | `revert` missed a withdrawal to which a recovery had returned | Fixed |
| [704](704-an-undo-after-a-collection.md) | A wider `revert` kept a wrong route after a collection | Fixed |
| [708](708-a-failed-revert-widened-the-next.md) | A failed `revert` widened the next one | Fixed |
| [709](709-a-revert-undid-a-drain.md) | `revert` undid another operator's `drain` | Fixed |
| [860](860-changes-after-the-archivers-stop.md) | A `revert` within 3 s of the archiver's stop saw no gap | Fixed |
| [861](861-an-undo-with-another-version.md) | A wider `revert` missed an interrupted one | Fixed |
| [945](945-revert-forgets-a-reinstated-route.md) | `revert` forgets a reinstated route, and exits with 0 | Fixed |

### Relays

| Entry | Subject | Status |
| --- | --- | --- |
| [499](499-suspected-bugs-of-the-relay.md) | Suspected bugs of the relay | Fixed |
| [518](518-stored-view-of-earlier-epoch.md) | A stored view of an earlier epoch | Fixed |
| [526](526-penalty-at-epoch-change.md) | A penalty for an honest source at an epoch change | Fixed |
| [575](575-a-removed-region.md) | A relay of a removed region did not restart | Fixed |
| [636](636-ready-with-a-single-view.md) | Ready with a single view | Fixed |
| [720](720-age-with-slow-clock.md) | A low age after a start with a slow clock (S26) | Limit |
| [721](721-newer-and-foreign-relay-files.md) | A relay replaced files that were not damaged | Fixed |
| [862](862-corrected-clocks-of-the-nodes.md) | Relays stayed unready after the nodes' clocks were set back | Fixed |
| [882](882-an-old-copy-of-a-relays-directory.md) | An old copy of a relay's directory (S26) | Open |

### Kernel routes

| Entry | Subject | Status |
| --- | --- | --- |
| [504](504-reused-group-ids.md) | Reused ids of deleted nexthop groups | Fixed |
| [524](524-lost-host-routes.md) | Host routes that the resolver lost | Fixed |
| [525](525-next-hops-that-cannot-work.md) | Next hops that cannot work | Fixed |
| [532](532-groups-of-stopped-relay.md) | The groups of a stopped relay | Fixed |
| [534](534-lost-paths-to-sources.md) | Six ways to lose the path to the sources | Fixed |
| [535](535-probe-through-certified-route.md) | A probe that followed a certified route | Fixed |
| [631](631-trial-pin-keeps-a-withdrawn-route.md) | A trial pin kept a withdrawn route | Fixed |
| [632](632-lost-subnet-hides-a-connected-one.md) | A lost subnet hid a connected one | Fixed |
| [633](633-unresolved-name-keeps-obsolete-pins.md) | An unresolved name kept obsolete pins | Fixed |
| [883](883-a-pin-narrows-a-multipath-route.md) | A pin narrowed a multipath route (CN1) | Fixed |
| [884](884-a-route-covers-a-tunnel-endpoint.md) | A route covered a tunnel's endpoint (CN2) | Ended by [1301](1301-control-prefixes.md) |
| [886](886-preference-of-ipv6-routers.md) | The preference of IPv6 routers (CN4) | Fixed |
| [888](888-ipv6-routes-that-vanish-silently.md) | IPv6 routes that vanished silently (CN6) | Fixed |
| [891](891-a-route-covers-an-ipv6-gateway.md) | A route covered the host's IPv6 gateway (CN9) | Fixed |
| [904](904-a-former-source-keeps-its-pin.md) | A former IPv6 source kept its pin | Fixed |
| [950](950-a-tunnel-below-a-bridge-or-in-a-route.md) | A route covered the endpoint of a bridge's port or of an encapsulating route | Ended by [1301](1301-control-prefixes.md) |
| [953](953-a-link-restart-outruns-the-pin.md) | A link restart outruns the pin of an IPv6 gateway | Ended by [1301](1301-control-prefixes.md) |
| [955](955-an-ipv6-gateway-has-left-its-link.md) | A recursive next hop kept an IPv6 gateway that had left its link | Fixed |
| [957](957-a-route-covers-a-standby-gateway.md) | A route covers the gateway of a standby route | Ended by [1301](1301-control-prefixes.md) |
| [959](959-an-unrelated-bridge-port-overrides-a-route.md) | An unrelated port of a bridge overrode a certified route | Ended by [1301](1301-control-prefixes.md) |

### The BGP gateway

| Entry | Subject | Status |
| --- | --- | --- |
| [509](509-a-gateway-undoes-a-drain.md) | A gateway's delayed change undid a drain (K9) | Fixed |
| [510](510-claims-that-outlive-their-routes.md) | Claims that outlived their routes (K10) | Fixed |
| [531](531-routes-that-a-gateway-forgets.md) | Routes that a gateway forgot (K31) | Open |
| [579](579-gateway-cut-off-by-its-export.md) | Six ways for an export to cut its gateway off | Fixed |
| [582](582-cluster-file-not-stored-again.md) | K82: A gateway never stored a cluster file after a full disk | Fixed |
| [585](585-gateway-and-unwritable-height-file.md) | A gateway that ended at one failed write | Fixed |
| [630](630-gateway-keeps-a-removed-route.md) | A gateway kept a removed route of the router | Fixed |
| [666](666-a-recovery-restores-a-forgotten-route.md) | A recovery restored a route that the gateway had forgotten | Fixed |
| [667](667-a-resumed-claim-takes-a-manual-route.md) | A resumed claim took a manual route | Fixed |
| [668](668-a-manual-route-during-a-router-outage.md) | A gateway withdrew a manual route from a router's outage | Fixed |
| [669](669-a-full-disk-blocks-a-gateways-start.md) | A full disk blocked a gateway's first start | Fixed |
| [675](675-a-route-that-returns-under-an-override.md) | A route that returned under an override | Fixed |
| [880](880-routes-that-a-full-disk-did-not-record.md) | Routes that a full disk did not record (S20) | Fixed |
| [881](881-a-drain-and-a-stopped-gateway.md) | A drain and a stopped gateway (S21) | Open |
| [885](885-a-recursive-next-hop-to-the-nodes.md) | An export covers a recursive next hop (CN3) | Ended by [1301](1301-control-prefixes.md) |
| [887](887-a-discard-route-hides-a-backup.md) | An exported discard route hid the router's backup (CN5) | Fixed |
| [889](889-an-earlier-export-as-own-route.md) | A restarted gateway took its export for the router's route (CN7) | Fixed |
| [890](890-next-hops-of-a-nexthop-object.md) | A gateway missed the next hops of a nexthop object (CN8) | Fixed |
| [892](892-a-next-hop-that-is-the-router.md) | A next hop that is the router itself (CN10) | Open |
| [893](893-a-forgotten-next-hop.md) | A gateway forgot a next hop during a carrier loss (CN11) | Fixed |
| [905](905-a-discard-route-captured-an-absent-next-hop.md) | A discard route captured the absent next hop to the nodes | Fixed |
| [951](951-an-unresolved-export-hides-a-route.md) | An export with an unresolved next hop hid the default route | Fixed |
| [952](952-a-failed-import-suppresses-an-export.md) | A failed import suppressed the export of another gateway's route | Fixed |
| [954](954-fragments-keep-an-old-next-hop.md) | The fragments of a split route kept its old next hop | Fixed |
| [956](956-a-new-node-withholds-the-only-path.md) | A new node's address made a gateway withhold its only path | Fixed |
| [958](958-a-working-export-counts-as-unresolved.md) | A working export counted as unresolved | Fixed |
| [970](970-a-new-node-under-a-more-specific-export.md) | A new node under a more specific export made a gateway withhold its only path | Fixed |
| [971](971-an-export-displaces-the-kernel-default-route.md) | An exported default route displaces the router's own | Ended by [1301](1301-control-prefixes.md) |
| [972](972-regressions-of-withheld-exports.md) | Three regressions of the gateway's protection | Ended by [1301](1301-control-prefixes.md) |

### Tests and the manual

| Entry | Subject | Status |
| --- | --- | --- |
| [553](553-wrong-statements-in-the-manual.md) | Wrong statements in the manual (K53) | Fixed |
| [644](644-tests-without-their-fixes.md) | Tests that had never failed | Fixed |
| [700](700-a-retry-limit-on-the-wall-clock.md) | A retry limit that was tested on the wall clock (F41) | Fixed |
| [740](740-a-test-that-raced-a-proposal.md) | A test that raced a proposal | Fixed |
| [741](741-weak-tests.md) | Weak tests | Fixed |
| [743](743-an-admission-checked-too-early.md) | An admission that the oracle checked too early | Fixed |
| [902](902-peak-latency-without-a-fault.md) | Did the fixes slow the peak load? (not shown) | Fixed |
| [906](906-connection-errors-at-the-proxy.md) | Connection errors at the proxy (F25), and runs at `90eeb3d` | Fixed |
| [940](940-a-fixed-start-delay-in-a-test.md) | A fixed start delay in the distributed replay's test | Fixed |
| [943](943-a-revert-test-that-could-excuse-every-batch.md) | A revert test that could excuse every batch | Fixed |
| [961](961-the-matrix-at-peak.md) | The matrix at Peak | Fixed |
