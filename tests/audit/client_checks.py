"""Checks fresh reads, the order and the archive of sequential writes, and confirmed deliveries."""

from bisect import bisect_left, bisect_right
from itertools import accumulate, islice

from audit.formats.certificate import Certificate, Height
from audit.formats.table import Route
from audit.history import (
    RELAY_NODES,
    Answer,
    ArchivedChange,
    CheckFunction,
    Delivery,
    History,
    Interval,
    SessionRead,
    TableRead,
    format_relay_name,
)

# An archive marks a gap if its views are over 3 s apart, by timestamps that can be 0.5 s ahead.
MAX_ARCHIVE_DELAY_US = 3_500_000

# The verified answers, in the order in which they ended.
Answers = list[tuple[Certificate, Answer]]


def check_fresh_reads(answers: Answers, check: CheckFunction) -> None:
    """A fresh read is at or above every certificate that any client held at its start."""
    ends_us = [answer.end_us for _, answer in answers]
    known_heights = list(accumulate((item.height for item, _ in answers), max, initial=Height()))
    for certificate, read in answers:
        if isinstance(read, SessionRead) and read.is_fresh:
            expected = known_heights[bisect_left(ends_us, read.start_us)]
            failure = f"height is {certificate.height}, expected at least {expected}"
            check("fresh", certificate.height >= expected, read, failure)


def check_write_order(
    history: History, routes: list[tuple[Height, TableRead, Route | None]], check: CheckFunction
) -> None:
    """`routes` has the route of `history.ordered_key` in each complete view, by height."""
    for write in history.ordered_writes:
        failure = f"metric {write.metric} was superseded by an earlier write"
        check("write_order", write.result != "superseded", write, failure)
    receipts = sorted((item.height, item.metric) for item in history.ordered_writes if item.height)
    heights = [height for height, _ in receipts]
    saved_metrics = list(accumulate((metric for _, metric in receipts), max, initial=0))
    expected = 0
    for height, read, route in routes:
        expected = max(expected, saved_metrics[bisect_right(heights, height)])
        metric = route.metric if route else 0
        failure = f"metric is {metric}, expected at least {expected}"
        check("write_order", metric >= expected, read, failure)
        expected = max(expected, metric)


def check_archive(history: History, answers: Answers, check: CheckFunction) -> None:
    """Outside its gaps, the archive has each write, or one that has replaced it soon after."""
    changes = [(item, answer) for item, answer in answers if isinstance(answer, ArchivedChange)]
    for write in history.ordered_writes:
        later_changes = (
            (item, change) for item, change in changes if change.metric >= write.metric
        )
        for certificate, change in islice(later_changes, 1):
            if write.height and not change.follows_gap:
                delay_us = certificate.timestamp_us - write.end_us
                failure = f"the archive has metric {change.metric} after {delay_us} us"
                check("archive", delay_us <= MAX_ARCHIVE_DELAY_US, write, failure)


def is_from_relay(answer: Answer, node: int) -> bool:
    if isinstance(answer, SessionRead):
        return answer.session == format_relay_name(node)
    return answer.node == node


def check_deliveries(history: History, answers: Answers, check: CheckFunction) -> None:
    for delivery in history.deliveries:
        if any(outage.contains(delivery) for outage in history.relay_outages):
            check("delivery", not delivery.is_confirmed, delivery, "confirmed in a relay's outage")
        if delivery.is_confirmed:
            failure = f"confirmed with {delivery.installed_count} of {delivery.relay_count} relays"
            is_complete = 0 < delivery.installed_count == delivery.relay_count
            check("delivery", is_complete, delivery, failure)
    for node in RELAY_NODES:
        reads = [(item.height, answer) for item, answer in answers if is_from_relay(answer, node)]
        reads.sort(key=lambda item: item[1].start_us)
        for delivery in history.deliveries:
            # After a restart of the nodes, a relay is unknown until it reports again.
            if delivery.is_confirmed and delivery.relay_count >= len(RELAY_NODES):
                check_next_relay_read(history, delivery, node, reads, check)


def check_next_relay_read(
    history: History,
    delivery: Delivery,
    node: int,
    reads: list[tuple[Height, Answer]],
    check: CheckFunction,
) -> None:
    """The relay serves a confirmed height, also if it has been killed since."""
    index = bisect_right(reads, delivery.end_us, key=lambda item: item[1].start_us)
    for height, read in reads[index : index + 1]:
        period = Interval(start_us=delivery.start_us, end_us=read.end_us)
        if not history.has_disk_fault(node, period):
            failure = f"height is {height} after the delivery of {delivery.height}"
            check("delivery", height >= delivery.height, read, failure)
