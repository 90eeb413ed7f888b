"""The reports of edge relays (docs/delivery.md). They are unsigned claims."""

from dataclasses import dataclass

from curlew.certificate import Height


@dataclass(frozen=True)
class RelayReport:
    """`installed_height` is the newest view that the relay's data plane has in full."""

    name: str
    installed_height: Height | None
    lag_ms: int
    is_silent: bool
    labels: dict[str, str]
    error: str | None
