"""Checks a history against the promises, which docs/promises.md lists by these names."""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from functools import lru_cache
from itertools import groupby, pairwise

from audit.client_checks import (
    check_archive,
    check_deliveries,
    check_fresh_reads,
    check_write_order,
)
from audit.formats.certificate import Certificate, Height, verify_certificate
from audit.formats.control import Drain
from audit.formats.encoding import Reader, VerificationError
from audit.formats.table import (
    LEASE_KIND,
    ORIGIN_DRAIN_KIND,
    TICK_KIND,
    Entry,
    Proof,
    Route,
    encode_control_key,
    format_bits,
)
from audit.history import (
    RELAY_NODES,
    Answer,
    Call,
    CandidateRead,
    ControlRead,
    HealthyPeriod,
    History,
    Interval,
    Record,
    SessionRead,
    TableRead,
    Write,
    format_relay_name,
)
from audit.origin_checks import ORIGIN_PROMISES, ProvenView, check_leases, check_selections
from audit.server_checks import OBSERVED_PROMISES, check_servers

PROMISES = (
    "saved",
    "comparable",
    "monotonic",
    "authorized",
    "unavailable",
    "last_view",
    "age",
    "atomic",
    "valid_answer",
    "certified_route",
    "later_height",
    "node_monotonic",
    "lost_disk",
    "old_disk",
    "relay_view",
    "credential",
    "exit_code",
    "fresh",
    "write_order",
    "delivery",
    "archive",
    "latency",
    "readiness",
    "disk_use",
    "rate_limit",
    *ORIGIN_PROMISES,
    *OBSERVED_PROMISES,
)
# A machine without idle cores can break these.
TIMING_PROMISES = {"latency", "lease_kept", "term_kept"}
# The results that a valid command may have (docs/command-line.md).
EXIT_CODES = {
    "applied": 0,
    "found": 0,
    "expired": 1,
    "not_found": 3,
    "unavailable": 4,
    "unconfirmed_expiry": 4,
    # The request has expired, and no quorum could show whether it was decided before that.
    "unresolved_expiry": 4,
    "overloaded": 5,
    "verification_failed": 7,
    "superseded": 8,
    "behind": 9,
}
# A write retries until less than one message delay of its timeout of 3.3 s is left.
MIN_RETRY_DURATION_US = 3_000_000
WRITE_COMMANDS = ("add", "withdraw", "import")
MAX_LATENCY_US = 2_000_000
BOOT_RECORD_KIND = 2
# The leading key bits of boot records, and of the control records' kinds 5 to 8.
NON_ROUTE_PATHS: tuple[str, ...] = ("00000010", "00000101", "0000011", "000010")
# In a testnet with this operator, faulty nodes sign withdrawals in 198.18.0.0/16 with its key.
COLLUDING_OPERATOR_ID = 1000
COLLUDING_KEY_START = bytes([0, 198, 18])
# How far a certified timestamp may be ahead of the clocks (docs/protocol.md section 4).
MAX_TIMESTAMP_LEAD_US = 500_000
# After this long, a restarted node may serve the view on its disk (docs/protocol.md section 7).
CATCH_UP_TIMEOUT_US = 2_000_000
# The same, once it knows of a newer view.
TRANSFER_TIMEOUT_US = 10_000_000
# A cold start needs 2 s without a new certificate. Clients learn of each one somewhat later.
MIN_COLD_START_STALL_US = 1_000_000


def describe_event(event: Interval) -> str:
    source = {
        name: vars(event)[name] for name in ("session", "name", "node") if name in vars(event)
    }
    return f"{type(event).__name__} {source} from {event.start_us} to {event.end_us} us"


def list_latencies_us(history: History, period: HealthyPeriod) -> list[int]:
    """Omits the writes that the next fault could delay past the limit."""
    return sorted(
        write.end_us - write.start_us
        for write in history.timed_writes
        if write.region in period.regions
        and period.start_us <= write.start_us <= period.end_us - MAX_LATENCY_US
    )


@lru_cache(maxsize=2**16)
def decode_route(value: bytes) -> Route | None:
    return Entry.decode(value).route if value else None


class Checker:
    """`violations` and `check_counts` hold the results by promise."""

    def __init__(self, history: History) -> None:
        self.violations: dict[str, list[str]] = defaultdict(list)
        self.check_counts: Counter[str] = Counter()
        self._history = history
        self._signed_records = {
            record for write in history.writes if write.is_authorized for record in write.records
        }
        self._has_colluding_operator = COLLUDING_OPERATOR_ID in history.clusters[0].operators
        self._accepted_receipt_ids = set(map(id, history.session_receipts))
        # In rank order.
        self._signed_values: dict[bytes, list[bytes]] = defaultdict(list)
        for key, value in sorted(self._signed_records):
            self._signed_values[key].append(value)
        # The joins of all receipted updates and of all proven records, up to the current height.
        self._saved_table: dict[bytes, bytes] = {}
        self._observed_table: dict[bytes, bytes] = {}
        # By height: the views of the origin reads, and the route of `history.ordered_key`.
        self._origin_views: list[ProvenView] = []
        self._ordered_routes: list[tuple[Height, TableRead, Route | None]] = []
        self._answers = self._verify_certificates()
        self._check_views()
        self._check_sessions()
        self._check_later_heights()
        self._check_isolations()
        for node in {read.node for read in history.table_reads}:
            self._check_node_order(node)
        self._check_disk_losses()
        self._check_disk_rollbacks()
        self._check_relay_lookups()
        self._check_commands()
        self._check_latencies()
        check_fresh_reads(self._answers, self._check)
        check_write_order(history, self._ordered_routes, self._check)
        check_archive(history, self._answers, self._check)
        check_deliveries(history, self._answers, self._check)
        check_servers(history, self._check)
        check_leases(history, self._origin_views, self._check)
        self.check_counts += check_selections(
            history, self._answers, self._origin_views, self._check
        )
        for call in history.unauthenticated_calls:
            self._check("credential", call.status != "OK", call, "served an invalid credential")

    def _check(self, promise: str, is_kept: bool, event: Interval, failure: str) -> None:
        self.check_counts[promise] += 1
        if not is_kept:
            self.violations[promise].append(f"{describe_event(event)}: {failure}")

    def _is_honest(self, answer: Answer) -> bool:
        """Returns whether `answer` came from an honest server or through a verifying client."""
        if isinstance(answer, SessionRead) or id(answer) in self._accepted_receipt_ids:
            return True
        return not self._history.is_attacker(answer.node, answer)

    def _reject_answer(self, answer: Answer, error: VerificationError) -> None:
        self.check_counts["rejected_answers"] += 1
        self._check("valid_answer", not self._is_honest(answer), answer, str(error))

    def _verify_certificates(self) -> list[tuple[Certificate, Answer]]:
        """Returns the answers with a valid certificate, in the order in which they ended."""
        history = self._history
        answers: list[Answer] = [*history.session_reads, *history.session_receipts]
        calls = (*history.writes, *history.table_reads, *history.origin_reads)
        answers += [call for call in calls if call.status == "OK"]
        clusters = {cluster.cluster_hash: cluster for cluster in history.clusters}
        verified_answers = []
        for answer in sorted(answers, key=lambda answer: answer.end_us):
            cluster = clusters.get(answer.certificate[:32], history.clusters[0])
            try:
                verified_answers.append((verify_certificate(answer.certificate, cluster), answer))
            except VerificationError as error:
                self._reject_answer(answer, error)
        return verified_answers

    def _verify_proof(self, call: Call, certificate: Certificate) -> Proof | None:
        try:
            proof = Proof(call.proof, certificate.root)
            for key, value in call.records if isinstance(call, Write) else ():
                if proof.get_value(key) < value:
                    raise VerificationError(f"the receipt does not dominate key {key.hex()}")
            for kind in range(LEASE_KIND, 9) if isinstance(call, ControlRead) else ():
                proof.get_range(bytes([kind]))
        except VerificationError as error:
            self._reject_answer(call, error)
            return None
        self.check_counts["valid_answer"] += 1
        return proof

    def _check_views(self) -> None:
        """Visits the views by height. Each must dominate everything seen at or below its height."""
        # Each session read, with its keys' values in earlier views, until the next complete view.
        unmatched_reads: list[tuple[SessionRead, dict[bytes, bytes]]] = []
        answers = sorted(self._answers, key=lambda item: item[0].height)
        for height, items in groupby(answers, key=lambda item: item[0].height):
            group = list(items)
            roots = {certificate.root for certificate, _ in group}
            self._check("comparable", len(roots) == 1, group[0][1], f"{height} has several roots")
            proofs = [
                ProvenView(certificate, answer, proof)
                for certificate, answer in group
                if isinstance(answer, Call) and (proof := self._verify_proof(answer, certificate))
            ]
            for _, call, proof in proofs:
                self._join_proof(call, proof)
            unmatched_reads += [
                (answer, self._get_observed_values(answer))
                for _, answer in group
                if isinstance(answer, SessionRead) and (answer.routes or answer.is_complete)
            ]
            for view in proofs:
                _, call, proof = view
                if isinstance(call, CandidateRead | ControlRead):
                    self._origin_views.append(view)
                if isinstance(call, ControlRead):
                    self._check_inclusion(call, proof.records, height.epoch, is_control_key)
                if isinstance(call, TableRead) and call.is_complete:
                    self._check_complete_view(call, proof, height.epoch)
                    route = decode_route(proof.records.get(self._history.ordered_key, b""))
                    self._ordered_routes.append((height, call, route))
                    for read, lower_table in unmatched_reads:
                        self._check_routes(read, lower_table, proof.records)
                    unmatched_reads = []

    def _get_observed_values(self, read: SessionRead) -> dict[bytes, bytes]:
        if read.is_complete:
            return dict(self._observed_table)
        return {key: self._observed_table.get(key, b"") for key in read.routes}

    def _join_proof(self, call: Call, proof: Proof) -> None:
        for key, value in proof.records.items() - self._observed_table.items():
            if self._has_colluding_operator and is_colluding_withdrawal(key, value):
                continue
            is_higher = value > self._observed_table.get(key, b"")
            self._check("comparable", is_higher, call, f"key {key.hex()} decreased")
            if is_higher:
                self._observed_table[key] = value
            if is_route_key(key) or is_control_key(key):
                is_signed = self._is_signed((key, value))
                self._check("authorized", is_signed, call, f"key {key.hex()} has an unsigned value")
        if isinstance(call, Write):
            self._check("authorized", call.is_authorized, call, "receipt for an invalid request")
            for key, value in call.records:
                self._saved_table[key] = max(value, self._saved_table.get(key, b""))

    def _is_signed(self, record: Record) -> bool:
        key, value = record
        if record in self._signed_records:
            return True
        if is_route_key(key):
            return (key, decode_route(value)) in self._history.command_routes
        return any(
            key == encode_control_key(LEASE_KIND, origin_id)
            for origin_id in self._history.lease_keepers
        )

    def _may_be_collected(self, key: bytes, value: bytes, epoch: int) -> bool:
        """Returns whether `epoch` has collected a signed withdrawal at or above `value`."""
        minimum_epoch = self._history.clusters[epoch - 1].minimum_request_epoch
        if read_epoch(value) >= minimum_epoch:
            return False
        values = self._signed_values[key]
        return (key, None) in self._history.command_routes or any(
            is_tombstone(key, other) and read_epoch(other) < minimum_epoch
            for other in values[bisect_left(values, value) :]
        )

    def _check_complete_view(self, read: TableRead, proof: Proof, epoch: int) -> None:
        table = proof.records
        # The read named every submitted prefix, so a pruned subtree holds only other keys.
        unread_paths = NON_ROUTE_PATHS
        if self._has_colluding_operator:
            unread_paths += (format_bits(COLLUDING_KEY_START),)
        paths = [path for path in proof.pruned_hashes if not path.startswith(unread_paths)]
        self._check("authorized", not paths, read, f"unsubmitted keys below paths {paths}")
        self._check_inclusion(read, table, epoch, is_route_key)
        keys = [
            key.hex()
            for key, paired_key in self._history.paired_keys.items()
            if table.get(key) != table.get(paired_key)
        ]
        self._check("atomic", not keys, read, f"keys {keys[:3]} differ from their paired keys")

    def _check_inclusion(
        self,
        read: Call,
        table: dict[bytes, bytes],
        epoch: int,
        is_covered: Callable[[bytes], bool],
    ) -> None:
        """`table` has every record of its view whose key satisfies `is_covered`."""
        for promise, minimum_table in (
            ("saved", self._saved_table),
            ("comparable", self._observed_table),
        ):
            keys = [
                key.hex()
                for key, value in minimum_table.items() - table.items()
                if table.get(key, b"") < value
                and is_covered(key)
                and (key in table or not self._may_be_collected(key, value, epoch))
            ]
            self._check(promise, not keys, read, f"{len(keys)} keys lack an update: {keys[:3]}")

    def _check_routes(
        self, read: SessionRead, lower_table: dict[bytes, bytes], upper_table: dict[bytes, bytes]
    ) -> None:
        """The view of `read` lies between the two tables."""

        def is_possible(key: bytes) -> bool:
            route, values = read.routes.get(key), self._signed_values[key]
            low, high = lower_table.get(key, b""), upper_table.get(key, b"")
            candidates = (low, high, *values[bisect_right(values, low) : bisect_left(values, high)])
            return route in map(decode_route, candidates) or (
                low != high and (key, route) in self._history.command_routes
            )

        keys = read.routes.keys() | (upper_table.keys() if read.is_complete else set())
        wrong_keys = [key.hex() for key in keys if is_route_key(key) and not is_possible(key)]
        failure = f"its view has other routes for keys {wrong_keys[:3]}"
        self._check("certified_route", not wrong_keys, read, failure)

    def _check_order(self, promise: str, answers: list[tuple[Height, Answer]]) -> None:
        for (previous_height, _), (height, answer) in pairwise(answers):
            failure = f"{height} follows {previous_height}"
            self._check(promise, height >= previous_height, answer, failure)

    def _check_sessions(self) -> None:
        sessions: dict[str, list[tuple[Height, Answer]]] = defaultdict(list)
        for certificate, read in self._answers:
            if isinstance(read, SessionRead):
                sessions[read.session].append((certificate.height, read))
                minimum_ms = (read.start_us - certificate.timestamp_us) // 1000
                maximum_ms = max(0, read.end_us - certificate.timestamp_us) // 1000
                failure = f"age_ms is {read.age_ms}, expected {minimum_ms} to {maximum_ms}"
                self._check("age", minimum_ms <= read.age_ms <= maximum_ms, read, failure)
        for session, reads in sessions.items():
            relays = [node for node in RELAY_NODES if session == format_relay_name(node)]
            for pair in pairwise(reads):
                if not any(self._has_relay_lost_disk(node, pair) for node in relays):
                    self._check_order("monotonic", list(pair))

    def _has_relay_lost_disk(self, node: int, pair: Sequence[tuple[Height, Answer]]) -> bool:
        """Returns whether `node` is a relay that started without its height between two reads."""
        period = Interval(start_us=pair[0][1].start_us, end_us=pair[1][1].end_us)
        return node < 0 and self._history.has_disk_fault(node, period)

    def _check_later_heights(self) -> None:
        """A view that was proposed after a client held a certificate has a greater height."""
        index = 0
        known_height = Height()
        for certificate, answer in sorted(self._answers, key=lambda item: item[0].timestamp_us):
            earliest_proposal_us = certificate.timestamp_us - MAX_TIMESTAMP_LEAD_US
            while (
                index < len(self._answers) and self._answers[index][1].end_us < earliest_proposal_us
            ):
                known_height = max(known_height, self._answers[index][0].height)
                index += 1
            failure = f"{certificate.height} was proposed after {known_height} was certified"
            self._check("later_height", certificate.height > known_height, answer, failure)

    def _check_isolations(self) -> None:
        history = self._history
        for isolation in history.isolations:
            lost_nodes = {
                node
                for loss in history.disk_losses
                if isolation.start_us <= loss.start_us <= isolation.end_us
                for node in loss.nodes
            }
            for call in (*history.writes, *history.table_reads):
                if not isolation.contains(call) or not self._is_honest(call):
                    continue
                failure = f"status is {call.status} without a quorum"
                if call.node in lost_nodes:
                    self._check("lost_disk", call.status != "OK", call, failure)
                elif call.node not in isolation.nodes:
                    continue
                elif isinstance(call, TableRead):
                    self._check("last_view", call.status == "OK", call, failure)
                elif isinstance(call, Write) and call.is_authorized:
                    self._check("unavailable", call.status == "UNAVAILABLE", call, failure)
            for certificate, answer in self._answers:
                if (
                    isinstance(answer, Call)
                    and answer.node in isolation.nodes
                    and isolation.contains(answer)
                ):
                    is_earlier = certificate.timestamp_us <= isolation.start_us
                    self._check("unavailable", is_earlier, answer, "certified without a quorum")

    def _get_table_reads(self, node: int, interval: Interval) -> list[tuple[Height, Answer]]:
        """Returns the reads that `node` served while honest, and that started in `interval`."""
        return [
            (certificate.height, read)
            for certificate, read in self._answers
            if isinstance(read, TableRead)
            and read.node == node
            and interval.start_us <= read.start_us < interval.end_us
            and self._is_honest(read)
        ]

    def _check_node_order(self, node: int) -> None:
        rollbacks = [fault for fault in self._history.disk_rollbacks if node in fault.nodes]
        for pair in pairwise(self._get_table_reads(node, Interval(start_us=0))):
            start_us, end_us = pair[0][1].start_us, pair[1][1].end_us
            is_rolled_back = any(start_us <= fault.start_us <= end_us for fault in rollbacks)
            if not is_rolled_back and not self._has_relay_lost_disk(node, pair):
                self._check_order("node_monotonic", list(pair))

    def _check_disk_losses(self) -> None:
        for loss in self._history.disk_losses:
            known_height = max(
                (item.height for item, answer in self._answers if answer.end_us < loss.start_us),
                default=Height(),
            )
            for node in filter(lambda node: node >= 0, loss.nodes):
                for height, read in self._get_table_reads(node, loss)[:1]:
                    failure = f"{height} after the fence, expected above {known_height}"
                    self._check("lost_disk", height > known_height, read, failure)

    def _check_disk_rollbacks(self) -> None:
        for rollback in self._history.disk_rollbacks:
            heights_by_peer = {
                read.node: certificate.height
                for certificate, read in self._answers
                if isinstance(read, TableRead)
                and read.node >= 0
                and read.end_us < rollback.start_us
            }
            peer_height = min(heights_by_peer.values(), default=Height())
            for node in rollback.nodes:
                for height, read in self._get_table_reads(node, rollback)[:1]:
                    period = Interval(start_us=rollback.start_us, end_us=read.end_us)
                    expected = min(peer_height, self._find_catch_up_height(node, period))
                    failure = f"{height} from an old disk, expected at least {expected}"
                    self._check("old_disk", height >= expected, read, failure)

    def _find_catch_up_height(self, node: int, period: Interval) -> Height:
        """Returns the height for which `node` must wait, if it serves no view during `period`."""
        duration_us = period.end_us - period.start_us
        if duration_us < CATCH_UP_TIMEOUT_US:
            return Height(epoch=2**64)
        if duration_us >= TRANSFER_TIMEOUT_US or self._has_stall(period):
            return Height()
        return max(
            (
                Height(*read.target_height)
                for read in self._history.table_reads
                if read.node == node and read.status == "UNAVAILABLE" and period.contains(read)
            ),
            default=Height(),
        )

    def _has_stall(self, period: Interval) -> bool:
        """Returns whether certificates may have stopped for so long that a node can start cold."""
        times_us, newest_height = [period.start_us], Height()
        for certificate, answer in self._answers:
            if certificate.height > newest_height and answer.end_us < period.end_us:
                newest_height = certificate.height
                times_us.append(max(answer.end_us, period.start_us))
        return any(
            end_us - start_us >= MIN_COLD_START_STALL_US
            for start_us, end_us in pairwise([*times_us, period.end_us])
        )

    def _check_relay_lookups(self) -> None:
        """A relay that has served a view serves one whenever it listens."""
        history, served_at_us = self._history, dict[int, int]()
        for call in history.relay_lookups:
            period = Interval(start_us=served_at_us.get(call.node, 0), end_us=call.end_us)
            if (
                call.node in served_at_us
                and not history.has_disk_fault(call.node, period)
                and any(
                    call.node in uptime.nodes and uptime.contains(call)
                    for uptime in history.relay_uptimes
                )
            ):
                self._check("relay_view", call.status == "OK", call, f"status is {call.status}")
            if call.status == "OK":
                served_at_us[call.node] = call.start_us

    def _check_commands(self) -> None:
        history = self._history
        has_collected_tombstones = history.clusters[-1].minimum_request_epoch > 1
        for command in history.commands:
            failure = f"{command.name} ended in {command.result} with code {command.exit_code}"
            has_cause = {
                "verification_failed": any(attack.overlaps(command) for attack in history.attacks),
                "expired": has_collected_tombstones,
                "unresolved_expiry": has_collected_tombstones,
                "unconfirmed_expiry": has_collected_tombstones
                and command.end_us - command.start_us >= MIN_RETRY_DURATION_US,
            }.get(command.result, True)
            is_expected = has_cause and EXIT_CODES.get(command.result) == command.exit_code
            self._check("exit_code", is_expected, command, failure)
            if command.name in WRITE_COMMANDS and any(
                command.node in isolation.nodes and isolation.contains(command)
                for isolation in history.isolations
            ):
                self._check("unavailable", command.result == "unavailable", command, failure)

    def _check_latencies(self) -> None:
        """Each period counts by itself, so a long healthy one cannot hide a slow recovery."""
        for period in self._history.healthy_periods:
            if latencies_us := list_latencies_us(self._history, period):
                late_count = sum(latency_us > MAX_LATENCY_US for latency_us in latencies_us)
                failure = f"{late_count} of {len(latencies_us)} writes took over 2 s"
                self._check("latency", 100 * late_count <= len(latencies_us), period, failure)


def is_route_key(key: bytes) -> bool:
    return key[0] < LEASE_KIND and key[0] != BOOT_RECORD_KIND


def is_control_key(key: bytes) -> bool:
    """Returns whether `key` is of a lease or a drain. Nodes sign the ticks."""
    return key[0] >= LEASE_KIND and key[0] != TICK_KIND


def is_colluding_withdrawal(key: bytes, value: bytes) -> bool:
    if not key.startswith(COLLUDING_KEY_START):
        return False
    entry = Entry.decode(value)
    return entry.operator_id == COLLUDING_OPERATOR_ID and entry.route is None


def read_epoch(value: bytes) -> int:
    return Reader(value).read_integer()


def is_tombstone(key: bytes, value: bytes) -> bool:
    if is_route_key(key):
        return decode_route(value) is None
    return key[0] >= ORIGIN_DRAIN_KIND and not Drain.decode_value(0, value).is_drained
