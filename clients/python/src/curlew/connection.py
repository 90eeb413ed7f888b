"""A gRPC connection to a node or relay. It authenticates the server, but not its answers."""

import ssl
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from google.protobuf.message import DecodeError
from grpclib.client import Channel, UnaryUnaryMethod
from grpclib.exceptions import GRPCError, ProtocolError, StreamTerminatedError
from h2.exceptions import H2Error

from curlew.cluster import split_address
from curlew.v1 import monitor_pb2, updates_pb2, views_pb2

# What a call raises if the node refuses, is unreachable or violates the protocol.
CALL_ERRORS = (GRPCError, OSError, StreamTerminatedError, ProtocolError, H2Error, DecodeError)


def build_tls_context(
    credential_file: Path, identity_key: CertificatePublicKeyTypes
) -> ssl.SSLContext:
    """Builds a context that accepts only a server that holds `identity_key` (docs/api.md)."""

    class PinnedSslObject(ssl.SSLObject):
        def do_handshake(self) -> None:
            super().do_handshake()
            certificate = x509.load_der_x509_certificate(self.getpeercert(binary_form=True) or b"")
            if certificate.public_key() != identity_key:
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


class Connection:
    """Connects on the first call and after a failure. Create it inside an event loop."""

    def __init__(
        self, address: str, identity_key: CertificatePublicKeyTypes, credential_file: Path
    ) -> None:
        context = build_tls_context(credential_file, identity_key)
        self._channel = Channel(*split_address(address), ssl=context)
        self.submit = UnaryUnaryMethod(
            self._channel,
            "/curlew.v1.Updates/Submit",
            updates_pb2.SubmitRequest,
            updates_pb2.SubmitResponse,
        )
        self.get_entries = UnaryUnaryMethod(
            self._channel,
            "/curlew.v1.Views/GetEntries",
            views_pb2.GetEntriesRequest,
            views_pb2.ProofResponse,
        )
        self.lookup_address = UnaryUnaryMethod(
            self._channel,
            "/curlew.v1.Views/LookupAddress",
            views_pb2.LookupAddressRequest,
            views_pb2.ProofResponse,
        )
        self.get_status = UnaryUnaryMethod(
            self._channel,
            "/curlew.v1.Monitor/GetStatus",
            monitor_pb2.GetStatusRequest,
            monitor_pb2.NodeStatus,
        )

    def close(self) -> None:
        self._channel.close()
