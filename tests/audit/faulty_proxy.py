"""Servers with nodes' identity keys, which forward calls to those nodes or misbehave."""

import asyncio
import socket
import ssl
import tomllib
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from contextlib import ExitStack, asynccontextmanager, closing
from dataclasses import replace
from datetime import datetime
from functools import partial
from pathlib import Path
from typing import Any

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from google.protobuf.message_factory import GetMessageClass
from grpclib import GRPCError, Status
from grpclib.client import Channel
from grpclib.const import Cardinality, Handler
from grpclib.exceptions import StreamTerminatedError
from grpclib.server import Server, Stream

from audit.deployment import Deployment
from audit.formats.request import Request
from audit.rpc import epochs_pb2, updates_pb2, views_pb2
from curlew import ClientConfig

Hook = Callable[[Any], Awaitable[None]]

METHODS = {
    f"/{service.full_name}/{method.name}": method
    for module in (epochs_pb2, updates_pb2, views_pb2)
    for service in module.DESCRIPTOR.services_by_name.values()
    for method in service.methods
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
    """`config` has the proxy's addresses, and the region of node 0."""

    def __init__(self, config: ClientConfig) -> None:
        self.config = config
        self.call_counts: Counter[str] = Counter()
        # If set, answers every call instead of the node.
        self.answer_call: Hook | None = None
        # By method: changes each message in place, delays it, or ends the call with its error.
        self.request_hooks: dict[str, Hook | None] = {}
        self.reply_hooks: dict[str, Hook | None] = {}

    def block_submissions(self) -> list[Request]:
        """Ends each stream that carries a request. The result gains each distinct one."""
        requests = list[Request]()

        async def refuse_message(message: updates_pb2.SubmitStreamRequest) -> None:
            decoded = [Request.decode(item.bytes) for item in message.requests]
            requests.extend(request for request in decoded if request not in requests)
            if decoded:
                await refuse_call(message)

        self.request_hooks["SubmitStream"] = refuse_message
        return requests

    async def handle_call(self, upstream: Channel, path: str, stream: Stream[Any, Any]) -> None:
        method = METHODS[path]
        self.call_counts[method.name] += 1
        if self.answer_call:
            return await self.answer_call(stream)

        async def forward_messages(source: Any, sink: Any, hooks: dict[str, Hook | None]) -> None:
            async for message in source:
                if hook := hooks.get(method.name):
                    await hook(message)
                await sink.send_message(message)

        async def forward_requests() -> None:
            await forward_messages(stream, call, self.request_hooks)
            await call.end()

        types = GetMessageClass(method.input_type), GetMessageClass(method.output_type)
        try:
            async with upstream.request(path, Cardinality.STREAM_STREAM, *types) as call:
                await call.send_request()
                async with asyncio.TaskGroup() as tasks:
                    requests = tasks.create_task(forward_requests())
                    await forward_messages(call, stream, self.reply_hooks)
                    await call.recv_trailing_metadata()
                    requests.cancel()
        except ExceptionGroup as errors:
            if isinstance(errors.exceptions[0], GRPCError):
                raise errors.exceptions[0] from None
            raise GRPCError(Status.UNAVAILABLE, repr(errors)) from None
        except (OSError, StreamTerminatedError) as error:
            raise GRPCError(Status.UNAVAILABLE, repr(error)) from None


class ProxyService:
    def __init__(self, proxy: FaultyProxy, upstream: Channel) -> None:
        self._handle_call = partial(proxy.handle_call, upstream)

    def __mapping__(self) -> dict[str, Handler]:
        return {
            path: Handler(
                partial(self._handle_call, path),
                Cardinality.STREAM_STREAM,
                GetMessageClass(method.input_type),
                object,
            )
            for path, method in METHODS.items()
        }


@asynccontextmanager
async def run_proxy(
    deployment: Deployment, config: ClientConfig, nodes: Iterable[int]
) -> AsyncIterator[FaultyProxy]:
    addresses = list(config.node_addresses or ())
    region = deployment.cluster.nodes[0].region
    proxy = FaultyProxy(replace(config, region=region, node_addresses=addresses))
    with ExitStack() as stack:
        for node in nodes:
            upstream = stack.enter_context(closing(deployment.connect_node(node))).channel
            server = stack.enter_context(closing(Server([ProxyService(proxy, upstream)])))
            listener = socket.create_server(("127.0.0.1", 0))
            addresses[node] = f"127.0.0.1:{listener.getsockname()[1]}"
            context = build_server_context(deployment.directory / f"nodes/{node}/keys.toml")
            await server.start(sock=listener, ssl=context)
        yield proxy


async def wait_forever(_: object) -> None:
    await asyncio.Event().wait()


async def refuse_call(_: object) -> None:
    raise GRPCError(Status.UNAVAILABLE, "refused by the proxy")
