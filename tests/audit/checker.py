"""Checks a history against the promises, which docs/promises.md lists by these names."""

from collections import Counter, defaultdict
from itertools import groupby, pairwise

from audit.history import Call, History, Interval, Record, SessionRead, TableRead, Write
from curlew.certificate import Certificate, Height, verify_certificate
from curlew.cluster import Cluster
from curlew.encoding import VerificationError
from curlew.table import Entry, Proof, Route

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
)
BOOT_RECORD_PATH = "00000010"
# How far a certified timestamp may be ahead of the clocks (docs/protocol.md section 4).
MAX_TIMESTAMP_LEAD_US = 500_000
# After this long, a restarted node may serve the view on its disk (docs/protocol.md section 7).
CATCH_UP_TIMEOUT_US = 2_000_000

Answer = Call | SessionRead


def describe_answer(answer: Answer) -> str:
    source = answer.session if isinstance(answer, SessionRead) else f"node {answer.node}"
    return f"{type(answer).__name__} at {source} from {answer.start_us} to {answer.end_us} us"


def decode_route(value: bytes) -> Route | None:
    return Entry.decode(value).route if value else None


class Checker:
    """`violations` and `check_counts` hold the results by promise."""

    def __init__(self, history: History, cluster: Cluster) -> None:
        self.violations: dict[str, list[str]] = defaultdict(list)
        self.check_counts: Counter[str] = Counter()
        self._history = history
        self._signed_records = {
            record for write in history.writes if write.is_authorized for record in write.records
        }
        # The joins of all receipted updates and of all proven records, up to the current height.
        self._saved_table: dict[bytes, bytes] = {}
        self._observed_table: dict[bytes, bytes] = {}
        self._answers = self._verify_certificates(cluster)
        self._check_views()
        self._check_sessions()
        self._check_later_heights()
        self._check_isolations()
        for node in range(len(cluster.nodes)):
            self._check_node_order(node)
        self._check_disk_losses()
        self._check_disk_rollbacks()

    def _check(self, promise: str, is_kept: bool, answer: Answer, failure: str) -> None:
        self.check_counts[promise] += 1
        if not is_kept:
            self.violations[promise].append(f"{describe_answer(answer)}: {failure}")

    def _is_honest(self, answer: Answer) -> bool:
        return isinstance(answer, SessionRead) or not any(
            answer.node in attack.nodes and attack.overlaps(answer)
            for attack in self._history.attacks
        )

    def _reject_answer(self, answer: Answer, error: VerificationError) -> None:
        self.check_counts["rejected_answers"] += 1
        self._check("valid_answer", not self._is_honest(answer), answer, str(error))

    def _verify_certificates(self, cluster: Cluster) -> list[tuple[Certificate, Answer]]:
        """Returns the answers with a valid certificate, in the order in which they ended."""
        history = self._history
        answers: list[Answer] = [*history.session_reads]
        answers += [call for call in (*history.writes, *history.table_reads) if call.status == "OK"]
        verified_answers = []
        for answer in sorted(answers, key=lambda answer: answer.end_us):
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
        except VerificationError as error:
            self._reject_answer(call, error)
            return None
        self.check_counts["valid_answer"] += 1
        return proof

    def _check_views(self) -> None:
        """Visits the views by height. Each must dominate everything seen at or below its height."""
        values_by_key = defaultdict(list)
        for key, value in self._signed_records:
            values_by_key[key].append(value)
        # Each session read, with its key's value in earlier views, until the next complete view.
        unmatched_reads: list[tuple[SessionRead, bytes]] = []
        answers = sorted(self._answers, key=lambda item: item[0].height)
        for height, items in groupby(answers, key=lambda item: item[0].height):
            group = list(items)
            roots = {certificate.root for certificate, _ in group}
            self._check("comparable", len(roots) == 1, group[0][1], f"{height} has several roots")
            proofs = [
                (answer, proof)
                for certificate, answer in group
                if isinstance(answer, Call) and (proof := self._verify_proof(answer, certificate))
            ]
            for call, proof in proofs:
                self._join_proof(call, proof)
            unmatched_reads += [
                (answer, self._observed_table.get(answer.key, b""))
                for _, answer in group
                if isinstance(answer, SessionRead)
            ]
            for call, proof in proofs:
                if isinstance(call, TableRead) and call.is_complete:
                    self._check_complete_view(call, proof)
                    for read, minimum_value in unmatched_reads:
                        bounds = (minimum_value, proof.records.get(read.key, b""))
                        self._check_route(read, bounds, values_by_key[read.key])
                    unmatched_reads = []

    def _join_proof(self, call: Call, proof: Proof) -> None:
        for key, value in proof.records.items() - self._observed_table.items():
            is_higher = value > self._observed_table.get(key, b"")
            self._check("comparable", is_higher, call, f"key {key.hex()} decreased")
            if is_higher:
                self._observed_table[key] = value
            if not is_boot_key(key):
                is_signed = self._is_signed((key, value))
                self._check("authorized", is_signed, call, f"key {key.hex()} has an unsigned value")
        if isinstance(call, Write):
            self._check("authorized", call.is_authorized, call, "receipt for an invalid request")
            for key, value in call.records:
                self._saved_table[key] = max(value, self._saved_table.get(key, b""))

    def _is_signed(self, record: Record) -> bool:
        return (
            record in self._signed_records
            or (record[0], decode_route(record[1])) in self._history.command_routes
        )

    def _check_complete_view(self, read: TableRead, proof: Proof) -> None:
        table = proof.records
        # The read named every submitted prefix, so a pruned subtree holds only other keys.
        paths = [path for path in proof.pruned_paths if not path.startswith(BOOT_RECORD_PATH)]
        self._check("authorized", not paths, read, f"unsubmitted keys below paths {paths}")
        for promise, minimum_table in (
            ("saved", self._saved_table),
            ("comparable", self._observed_table),
        ):
            keys = [
                key.hex()
                for key, value in minimum_table.items()
                if table.get(key, b"") < value and not is_boot_key(key)
            ]
            self._check(promise, not keys, read, f"{len(keys)} keys lack an update: {keys[:3]}")
        keys = [
            key.hex()
            for key, paired_key in self._history.paired_keys.items()
            if table.get(key) != table.get(paired_key)
        ]
        self._check("atomic", not keys, read, f"keys {keys[:3]} differ from their paired keys")

    def _check_route(
        self, read: SessionRead, bounds: tuple[bytes, bytes], signed_values: list[bytes]
    ) -> None:
        """`bounds` holds the key's values in the views below and above the view of `read`."""
        values = [*bounds, *(value for value in signed_values if bounds[0] < value < bounds[1])]
        is_match = read.route in map(decode_route, values)
        self._check("certified_route", is_match, read, f"its view does not hold {read.route}")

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
        for reads in sessions.values():
            self._check_order("monotonic", reads)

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
                if not isolation.contains(call):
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
            if not any(start_us <= rollback.start_us <= end_us for rollback in rollbacks):
                self._check_order("node_monotonic", list(pair))

    def _check_disk_losses(self) -> None:
        for loss in self._history.disk_losses:
            known_height = max(
                (item.height for item, answer in self._answers if answer.end_us < loss.start_us),
                default=Height(),
            )
            for node in loss.nodes:
                for height, read in self._get_table_reads(node, loss)[:1]:
                    failure = f"{height} after the fence, expected above {known_height}"
                    self._check("lost_disk", height > known_height, read, failure)

    def _check_disk_rollbacks(self) -> None:
        for rollback in self._history.disk_rollbacks:
            heights_by_peer = {
                read.node: certificate.height
                for certificate, read in self._answers
                if isinstance(read, TableRead) and read.end_us < rollback.start_us
            }
            peer_height = min(heights_by_peer.values(), default=Height())
            for node in rollback.nodes:
                for height, read in self._get_table_reads(node, rollback)[:1]:
                    has_timed_out = read.end_us >= rollback.start_us + CATCH_UP_TIMEOUT_US
                    failure = f"{height} from an old disk, expected at least {peer_height}"
                    self._check("old_disk", height >= peer_height or has_timed_out, read, failure)


def is_boot_key(key: bytes) -> bool:
    return key[0] == int(BOOT_RECORD_PATH, 2)
