"""A gRPC connection to a node or relay. It authenticates the server, but not its answers."""

import ssl
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Generic, TypeVar

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from google.protobuf.message import DecodeError, Message
from grpclib.client import Channel, Stream
from grpclib.config import Configuration
from grpclib.const import Cardinality
from grpclib.exceptions import GRPCError, ProtocolError, StreamTerminatedError
from h2.exceptions import H2Error

from audit.formats.cluster import split_address
from audit.rpc import epochs_pb2, monitor_pb2, updates_pb2, views_pb2

Reply = TypeVar("Reply", bound=Message)

# Limits on a reply: a proof of many prefixes; a lookup, chunk, cluster file or status; any other.
MAX_PROOF_REPLY_SIZE = 64 << 20
MAX_FILE_REPLY_SIZE = 4 << 20
MAX_OTHER_REPLY_SIZE = 64 << 10
CHANNEL_CONFIG = Configuration(
    # The window of the connection exceeds that of a stream, so an unread stream blocks no other.
    http2_connection_window_size=16 << 20,
    http2_stream_window_size=4 << 20,
    # After a cut, an old connection would wait for TCP's retransmission backoff of up to 120 s.
    _keepalive_time=1,
    _keepalive_timeout=8,
    _http2_max_pings_without_data=0,
    _http2_min_sent_ping_interval_without_data=1,
)

# What a call raises if the node refuses, is unreachable or violates the protocol.
CALL_ERRORS = (GRPCError, OSError, StreamTerminatedError, ProtocolError, H2Error, DecodeError)


def build_tls_context(
    credential_file: Path, identity_key: CertificatePublicKeyTypes | None
) -> ssl.SSLContext:
    """Builds a context that accepts only a server that holds `identity_key` (docs/api.md).

    `None` accepts any server, which is only for data that authenticates itself.
    """

    class PinnedSslObject(ssl.SSLObject):
        def do_handshake(self) -> None:
            super().do_handshake()
            certificate = x509.load_der_x509_certificate(self.getpeercert(binary_form=True) or b"")
            if identity_key is not None and certificate.public_key() != identity_key:
                key = identity_key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
                raise ssl.SSLError(f"the server's key is not identity_key {key.hex()} (DER)")

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    # The key comparison replaces chain and host name validation.
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    context.sslobject_class = PinnedSslObject
    context.set_alpn_protocols(["h2"])
    context.load_cert_chain(credential_file)
    return context


class Method(Generic[Reply]):
    """A gRPC method with one request, whose replies have at most `max_size` bytes each."""

    def __init__(self, channel: Channel, name: str, reply_type: type[Reply], max_size: int) -> None:
        self._channel = channel
        self._path = f"/curlew.v1.{name}"
        self._reply_type = reply_type
        self._max_size = max_size

    async def __call__(self, request: Message, *, timeout: float | None = None) -> Reply:
        async with self.open_stream(request, timeout) as stream:
            reply = await stream.recv_message()
        if reply is None:
            raise ProtocolError(f"{self._path} ended without a reply")
        return reply

    @asynccontextmanager
    async def open_stream(
        self, request: Message, timeout_s: float | None = None
    ) -> AsyncIterator[Stream[Message, Reply]]:
        # After a keepalive timeout, grpclib reuses the closed connection during its TLS shutdown.
        if (protocol := self._channel._protocol) and protocol.connection.is_closing():
            self._channel.close()
        async with self._channel.request(
            self._path, Cardinality.UNARY_STREAM, Message, self._reply_type, timeout=timeout_s
        ) as stream:
            await stream.send_message(request, end=True)
            # grpclib has no size limit, and would buffer the 4 GiB that a length prefix can state.
            receive_data = stream._stream.recv_data

            async def receive_bounded_data(size: int) -> bytes:
                if size > self._max_size:
                    raise ProtocolError(f"reply size is {size}, expected at most {self._max_size}")
                return await receive_data(size)

            stream._stream.recv_data = receive_bounded_data  # type: ignore[method-assign]
            yield stream


class Connection:
    """Connects on the first call and after a failure. Create it inside an event loop."""

    def __init__(
        self,
        address: str,
        identity_key: CertificatePublicKeyTypes | None,
        credential_file: Path,
    ) -> None:
        context = build_tls_context(credential_file, identity_key)
        self.channel = channel = Channel(
            *split_address(address), ssl=context, config=CHANNEL_CONFIG
        )
        self.submit = Method(
            channel, "Updates/Submit", updates_pb2.SubmitResponse, MAX_PROOF_REPLY_SIZE
        )
        self.get_entries = Method(
            channel, "Views/GetEntries", views_pb2.ProofResponse, MAX_PROOF_REPLY_SIZE
        )
        self.lookup_address = Method(
            channel, "Views/LookupAddress", views_pb2.ProofResponse, MAX_FILE_REPLY_SIZE
        )
        self.get_certificate = Method(
            channel, "Views/GetCertificate", views_pb2.GetCertificateResponse, MAX_OTHER_REPLY_SIZE
        )
        self.get_cluster_file = Method(
            channel,
            "ClusterFiles/GetClusterFile",
            epochs_pb2.GetClusterFileResponse,
            MAX_FILE_REPLY_SIZE,
        )
        self.list_relays = Method(
            channel, "Views/ListRelays", views_pb2.ListRelaysResponse, MAX_FILE_REPLY_SIZE
        )
        self.get_status = Method(
            channel, "Monitor/GetStatus", monitor_pb2.NodeStatus, MAX_FILE_REPLY_SIZE
        )

    def close(self) -> None:
        self.channel.close()
