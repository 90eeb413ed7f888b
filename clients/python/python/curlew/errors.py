"""The exceptions of this package."""

from typing import Literal

ErrorKind = Literal[
    "unavailable", "overloaded", "unauthorized", "refused", "verification_failed", "behind"
]


class RequestError(Exception):
    """No node gave a valid answer. A write that ends this way may still be decided.

    `kind` is the command line's name of the error.
    """

    def __init__(self, message: str, kind: ErrorKind = "unavailable") -> None:
        super().__init__(message)
        self.kind = kind


class VerificationError(Exception):
    """Bytes are malformed, or do not prove what they claim."""
