"""The least iBGP router for IPv4 that a gateway can peer with (RFC 4271, 4760 and 6793)."""

import asyncio
import struct
from collections.abc import Iterator
from contextlib import suppress
from ipaddress import IPv4Address, IPv4Network

from audit.formats.table import Route

AS_NUMBER = 65000
ADDRESS = IPv4Address("127.0.0.2")
HEADER = struct.Struct(">16sHB")
OPEN, UPDATE, KEEPALIVE = 1, 2, 4
ORIGIN, AS_PATH, NEXT_HOP, MED, LOCAL_PREF, MP_REACH, MP_UNREACH = 1, 2, 3, 4, 5, 14, 15
LARGE_COMMUNITY = 32
WELL_KNOWN, OPTIONAL, EXTENDED_LENGTH = 0x40, 0x80, 0x10
# The large community that marks an export (docs/bgp.md).
EXPORT_COMMUNITY = struct.pack(">III", 4294967294, 179, 1)


def encode_prefix(prefix: IPv4Network) -> bytes:
    return bytes([prefix.prefixlen]) + prefix.network_address.packed[: (prefix.prefixlen + 7) // 8]


def iter_prefixes(data: bytes) -> Iterator[IPv4Network]:
    while data:
        end = 1 + (data[0] + 7) // 8
        yield IPv4Network((data[1:end].ljust(4, b"\0"), data[0]))
        data = data[end:]


def split_field(data: bytes, length_size: int = 2) -> tuple[bytes, bytes]:
    """Returns the field that follows its length, and the remaining bytes."""
    end = length_size + int.from_bytes(data[:length_size])
    return data[length_size:end], data[end:]


class Router:
    def __init__(self) -> None:
        self.routes: dict[IPv4Network, Route] = {}
        # These of `routes` are marked as exports.
        self.reflected_prefixes: set[IPv4Network] = set()
        # What the gateway has announced in the current session.
        self.received_routes: dict[IPv4Network, Route] = {}
        self._writer: asyncio.StreamWriter | None = None

    def _send_message(self, kind: int, body: bytes = b"") -> None:
        if self._writer:
            self._writer.write(HEADER.pack(b"\xff" * 16, HEADER.size + len(body), kind) + body)

    def _send_update(self, withdrawn: bytes, attributes: bytes, announced: bytes) -> None:
        fields = (len(field).to_bytes(2) + field for field in (withdrawn, attributes))
        self._send_message(UPDATE, b"".join(fields) + announced)

    def set_route(self, prefix: IPv4Network, route: Route | None) -> None:
        if not route:
            self.routes.pop(prefix, None)
            return self._send_update(encode_prefix(prefix), b"", b"")
        self.routes[prefix] = route
        attributes = [
            (WELL_KNOWN, ORIGIN, b"\0"),
            (WELL_KNOWN, AS_PATH, b""),
            (WELL_KNOWN, NEXT_HOP, route.next_hops[0].packed),
            (OPTIONAL, MED, route.metric.to_bytes(4)),
            (WELL_KNOWN, LOCAL_PREF, (100).to_bytes(4)),
        ]
        if prefix in self.reflected_prefixes:
            attributes.append((OPTIONAL | WELL_KNOWN, LARGE_COMMUNITY, EXPORT_COMMUNITY))
        data = b"".join(bytes([flags, code, len(item)]) + item for flags, code, item in attributes)
        self._send_update(b"", data, encode_prefix(prefix))

    def drop_connection(self) -> None:
        if self._writer:
            self._writer.transport.abort()
        self._writer, self.received_routes = None, {}

    def _handle_update(self, body: bytes) -> None:
        withdrawn, body = split_field(body)
        data, announced = split_field(body)
        attributes = {}
        while data:
            code = data[1]
            attributes[code], data = split_field(data[2:], 2 if data[0] & EXTENDED_LENGTH else 1)
        next_hop = attributes.get(NEXT_HOP)
        if MP_REACH in attributes:
            next_hop, remainder = split_field(attributes[MP_REACH][3:], 1)
            announced = remainder[1:]
        for prefix in iter_prefixes(withdrawn + attributes.get(MP_UNREACH, b"")[3:]):
            self.received_routes.pop(prefix, None)
        for prefix in iter_prefixes(announced):
            metric = int.from_bytes(attributes.get(MED, b""))
            self.received_routes[prefix] = Route((IPv4Address(next_hop),), metric)

    async def serve_gateway(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self.drop_connection()
        self._writer = writer
        # The capabilities are IPv4 unicast and AS numbers of 4 bytes. The hold time is off.
        capabilities = bytes([1, 4, 0, 1, 0, 1, 65, 4]) + AS_NUMBER.to_bytes(4)
        fields = struct.pack(">BHH4s", 4, AS_NUMBER, 0, ADDRESS.packed)
        lengths = bytes([len(capabilities) + 2, 2, len(capabilities)])
        self._send_message(OPEN, fields + lengths + capabilities)
        self._send_message(KEEPALIVE)
        for prefix, route in self.routes.items():
            self.set_route(prefix, route)
        # The End-of-RIB marker.
        self._send_update(b"", b"", b"")
        with suppress(asyncio.IncompleteReadError, OSError):
            while True:
                _, length, kind = HEADER.unpack(await reader.readexactly(HEADER.size))
                body = await reader.readexactly(length - HEADER.size)
                if kind == UPDATE and self._writer is writer:
                    self._handle_update(body)
