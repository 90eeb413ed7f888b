"""A server with one node's identity key, which forwards calls to that node or misbehaves."""

import asyncio
import socket
import ssl
import tomllib
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, closing
from dataclasses import replace
from datetime import datetime
from functools import partial
from pathlib import Path
from typing import Any

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from grpclib.const import Cardinality, Handler
from grpclib.server import Server, Stream

from curlew import ClientConfig
from curlew.connection import Connection
from curlew.v1 import epochs_pb2, updates_pb2, views_pb2

# By the attribute of `Connection`: the method's path and its request type.
METHODS = {
    "submit": ("Updates/Submit", updates_pb2.SubmitRequest),
    "get_entries": ("Views/GetEntries", views_pb2.GetEntriesRequest),
    "get_certificate": ("Views/GetCertificate", views_pb2.GetCertificateRequest),
    "subscribe": ("Views/Subscribe", views_pb2.SubscribeRequest),
    "get_chunk": ("Views/GetChunk", views_pb2.GetChunkRequest),
    "end_transfer": ("Views/EndTransfer", views_pb2.EndTransferRequest),
    "get_cluster_file": ("ClusterFiles/GetClusterFile", epochs_pb2.GetClusterFileRequest),
}


def build_server_context(key_path: Path) -> ssl.SSLContext:
    secret = bytes.fromhex(tomllib.loads(key_path.read_text())["identity_secret"])
    key, name = Ed25519PrivateKey.from_private_bytes(secret), x509.Name.from_rfc4514_string("CN=a")
    validity = datetime(2000, 1, 1), datetime(2100, 1, 1)
    certificate = x509.CertificateBuilder(name, name, key.public_key(), 1, *validity).sign(
        key, None
    )
    path = key_path.with_name("proxy.pem")
    path.write_bytes(
        certificate.public_bytes(Encoding.PEM)
        + key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    )
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(path)
    context.set_alpn_protocols(["h2"])
    return context


class FaultyProxy:
    """Replaces node 0 in `config`, whose client is in that node's region."""

    def __init__(self, config: ClientConfig) -> None:
        self.config = config
        self.call_counts: Counter[str] = Counter()
        # If set, answers every call instead of the node.
        self.answer_call: Callable[[Stream[Any, Any]], Awaitable[None]] | None = None
        # By method: changes each reply of the node in place, or delays it.
        self.reply_hooks: dict[str, Callable[[Any], Awaitable[None]]] = {}

    async def handle_call(self, upstream: Connection, name: str, stream: Stream[Any, Any]) -> None:
        request = await stream.recv_message()
        self.call_counts[name] += 1
        if self.answer_call:
            return await self.answer_call(stream)
        async with getattr(upstream, name).open_stream(request) as replies:
            async for reply in replies:
                if hook := self.reply_hooks.get(name):
                    await hook(reply)
                await stream.send_message(reply)


@asynccontextmanager
async def run_proxy(config: ClientConfig, key_path: Path) -> AsyncIterator[FaultyProxy]:
    listener, node = socket.create_server(("127.0.0.1", 0)), config.cluster.nodes[0]
    addresses = [f"127.0.0.1:{listener.getsockname()[1]}", *config.node_addresses[1:]]
    proxy = FaultyProxy(replace(config, region=node.region, node_addresses=addresses))
    upstream = Connection(config.node_addresses[0], node.identity_key, config.credential_file)

    class Service:
        def __mapping__(self) -> dict[str, Handler]:
            return {
                f"/curlew.v1.{path}": Handler(
                    partial(proxy.handle_call, upstream, name),
                    Cardinality.UNARY_STREAM,
                    request_type,
                    object,
                )
                for name, (path, request_type) in METHODS.items()
            }

    with closing(upstream), closing(Server([Service()])) as server:
        await server.start(sock=listener, ssl=build_server_context(key_path))
        yield proxy


async def wait_forever(_: object) -> None:
    await asyncio.Event().wait()
