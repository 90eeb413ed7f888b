"""Reads the TOML files that users write or copy."""

import tomllib
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any


@contextmanager
def open_toml(path: Path, field_types: Mapping[str, type]) -> Iterator[dict[str, Any]]:
    """Yields the fields of `path`. Those in `field_types` have that type if they are present.

    Invalid text, a wrong type and the lookup of a missing field raise a `ValueError` that names
    `path`. It quotes no value, since the file may hold a secret.
    """
    try:
        fields = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except (tomllib.TOMLDecodeError, UnicodeDecodeError) as error:
        raise ValueError(f"{path} is not TOML in UTF-8: {error}") from None
    for name, expected in field_types.items():
        if name in fields and type(fields[name]) is not expected:
            actual = type(fields[name]).__name__
            raise ValueError(f"{path}: {name} has type {actual}, expected {expected.__name__}")
    try:
        yield fields
    except KeyError as error:
        raise ValueError(f"{path}: the field {error} is missing") from None
