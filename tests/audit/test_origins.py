"""Checks the Python client's origins, and its selection against the audit's own."""

import asyncio
import itertools
import random
from contextlib import aclosing, closing
from dataclasses import asdict, replace
from ipaddress import ip_address, ip_network

import pytest

from audit.client_calls import OTHER_ROUTE, ROUTE, retry_call
from audit.formats import receipt as audit_receipt
from audit.formats.certificate import verify_certificate
from audit.formats.control import Drain, Renewal
from audit.formats.request import Request, Update
from audit.formats.selection import Selector
from audit.formats.table import Proof, Route
from audit.processes import TIMEOUT_S, wait_until
from audit.rpc.views_pb2 import GetEntriesRequest, LookupAddressRequest, ViewHeight
from audit.settings import SEED
from curlew import Client, ClientConfig, RequestError

pytestmark = pytest.mark.xdist_group("origins")

PREFIXES = ip_network("10.0.0.0/8").subnets(new_prefix=24)
LABELS = {"canary": "true"}
# By name: the fields that differ from a distance of 1 and no lease.
ORIGINS = {
    "near": {},
    "regional": {},
    "far": {"distance": 2},
    "canary": {"relay_selector": LABELS},
    "renewed": {"distance": 0, "lease_s": 3600},
    "never-renewed": {"distance": 0, "lease_s": 3600},
    "short-lease": {"lease_s": 3},
    "foreign": {"operators": [1]},
}
ORIGIN_IDS = {name: origin_id for origin_id, name in enumerate(["default", *ORIGINS])}


@pytest.fixture(scope="module", autouse=True)
def add_origins(runner, deployment):
    """The configuration keeps the first epoch's cluster file, which has no origins."""

    def edit_plan(plan):
        defaults = {"distance": 1, "lease_s": 0, "operators": [0]}
        ORIGINS["regional"]["region"] = plan["regions"][0]
        plan["origins"] = [
            {"id": ORIGIN_IDS[name], "name": name} | defaults | fields
            for name, fields in ORIGINS.items()
        ]
        plan |= {"format_version": 3, "max_origin_id": len(ORIGINS)}
        plan["operators"][0]["may_drain_next_hops"] = True

    runner.run(deployment.change_epoch("0" * 64, collects_tombstones=False, edit_plan=edit_plan))


def audit_commit(deployment, commit):
    receipt = commit.receipt
    audited = audit_receipt.Receipt(
        Request.decode(receipt.request.data), receipt.certificate, receipt.proof
    )
    assert audited.verify(deployment.cluster) == commit.outcomes == ["applied"]
    return audited.request


async def wait_for_route(updates, prefix, expected):
    async for update in updates:
        if prefix in update.changes and update.changes[prefix].next_hops == expected:
            return update


async def test_client_writes_origin_that_only_later_epoch_has(deployment, config):
    config = replace(config, cluster_file=ClientConfig.load(deployment.config_path).cluster_file)
    prefix = next(PREFIXES)
    async with Client(config, TIMEOUT_S) as client:
        assert client.config.cluster.epoch == 1
        calls = [client.submit_change(prefix, item, origin="far") for item in (None, OTHER_ROUTE)]
        await asyncio.gather(*calls)
        commit = await client.submit_changes({prefix: ROUTE}, origin="near")
        assert audit_commit(deployment, commit).origin_id == ORIGIN_IDS["near"]
        for origin, expected in [("near", ROUTE), ("far", OTHER_ROUTE), ("default", None)]:
            [entry] = (await client.get_entries([prefix], origin=origin)).value
            assert (entry and entry.route) == expected
        [entry] = (await client.get_entries([prefix])).value
        assert entry.route.next_hops == ROUTE.next_hops + OTHER_ROUTE.next_hops
        selection = (await client.get_candidates(prefix)).value
        table = (await client.read_table()).value
    assert [(item.origin, item.state, item.entry.route) for item in selection.candidates] == [
        ("near", "live", ROUTE),
        ("far", "live", OTHER_ROUTE),
    ]
    assert (selection.reason, table.get_candidates(prefix)) == ("lower distance", selection)
    assert dict(table.iter_routes(origin="far"))[prefix] == OTHER_ROUTE


async def test_unknown_and_foreign_origins_are_refused(config):
    prefix = next(PREFIXES)
    async with Client(config, TIMEOUT_S) as client:
        table = (await client.read_table()).value
        with pytest.raises(ValueError, match="misspelled"):
            next(table.iter_routes(origin="misspelled"))
        for origin, error_type in [("misspelled", ValueError), ("foreign", RequestError)]:
            for call in (client.renew_lease, client.keep_lease, client.drain_origin):
                with pytest.raises(error_type, match="origin"):
                    await call(origin)
            with pytest.raises(error_type, match="origin"):
                await client.submit_change(prefix, ROUTE, origin=origin)
        with pytest.raises(ValueError, match=r"127\.0\.0\.1"):
            await client.drain_next_hop(ROUTE.next_hops[0], to=ip_address("127.0.0.1"))


async def test_watch_follows_lease_and_drains(deployment, config):
    prefix, (first, second), [other] = next(PREFIXES), ROUTE.next_hops, OTHER_ROUTE.next_hops
    async with Client(config, TIMEOUT_S) as client, aclosing(client.watch_table()) as updates:
        await anext(updates)
        await client.submit_changes({prefix: ROUTE}, origin="short-lease")
        await client.submit_changes({prefix: OTHER_ROUTE}, origin="far")
        await wait_for_route(updates, prefix, (other, first, second))
        lease = asyncio.create_task(client.keep_lease("short-lease"))
        await wait_for_route(updates, prefix, (first, second, other))

        async def has_outlived_first_lease():
            states = (await client.get_origin_states()).value
            is_live = states.origins["short-lease"].state == "live"
            return is_live and states.lease_clock_ms > start_ms + 4000

        start_ms = (await client.get_origin_states()).value.lease_clock_ms
        await wait_until("later renewals", has_outlived_first_lease)
        lease.cancel()
        await wait_for_route(updates, prefix, (other, first, second))

        await client.submit_changes({prefix: ROUTE}, origin="near")
        for call, expected in [
            (lambda: client.drain_origin("near"), (other, first, second)),
            (lambda: client.undrain_origin("near"), (first, second, other)),
            (lambda: client.drain_next_hop(first), (second, other)),
            (lambda: client.drain_next_hop(first, to=other), (other, second)),
        ]:
            commit = await retry_call(call)
            assert audit_commit(deployment, commit).control
            [entry] = (await client.get_entries([prefix])).value
            assert entry.route.next_hops == expected
        assert (await client.get_origin_states()).value.drained_next_hops == {first: other}
        await retry_call(lambda: client.undrain_next_hop(first))
        assert (await client.get_origin_states()).value.drained_next_hops == {}


async def test_readers_select_what_the_audit_selects(deployment, config):
    """The audit signs random candidates and drains, and selects from a node's proofs."""
    generator, versions = random.Random(SEED), itertools.count(2**60)
    scopes = map(ip_network, ["172.16.0.0/12", "2001:db8::/32"])
    prefixes = [
        prefix for scope in scopes for depth in (0, 2, 4) for prefix in scope.subnets(depth)
    ]
    next_hops = [ip_address(f"198.18.0.{index}") for index in range(1, 9)]
    names = ["default", "near", "regional", "far", "canary", "renewed", "never-renewed"]
    origin_ids = [ORIGIN_IDS[name] for name in names]
    region = ORIGINS["regional"]["region"]

    def draw_route():
        metric, count = generator.randrange(2), generator.randint(1, 3)
        weights = tuple(generator.choices([1, 2], k=generator.choice([0, 0, count])))
        forwarding = Route(tuple(generator.sample(next_hops, count)), metric, weights)
        discard = Route(metric=metric, discard=True)
        return generator.choices([None, discard, forwarding], [12, 1, 4])[0]

    def draw_requests():
        for origin_id in origin_ids:
            updates = [Update(prefix, next(versions), draw_route()) for prefix in prefixes]
            yield deployment.sign_request(updates, origin_id=origin_id)
        for target in [*origin_ids[1:], *next_hops]:
            drain = Drain(target, next(versions), is_drained=generator.random() < 0.3)
            if drain.is_drained and target in next_hops and generator.random() < 0.5:
                others = [item for item in next_hops if item != target]
                drain = replace(drain, replacement=generator.choice(others))
            yield deployment.sign_request([], control=drain)

    async def fetch_selector(call, request, labels):
        reply = await call(request)
        root = verify_certificate(reply.certificate, deployment.cluster).root
        return Selector(Proof(reply.proof, root), deployment.cluster, region, labels)

    def convert_route(entry):
        return Route(**asdict(entry.route)) if entry and entry.route else None

    async def compare_reader(connection, labels):
        async with Client(replace(config, region=region), TIMEOUT_S, labels=labels) as client:
            read = await client.get_entries(prefixes, fresh=True)
            table = (await client.read_table()).value
            addresses = [prefix[1] for prefix in prefixes]
            lookups = await asyncio.gather(*map(client.lookup_address, addresses))
        height = ViewHeight(**read.certificate.height._asdict())
        request = GetEntriesRequest(prefixes=map(str, prefixes), minimum_height=height)
        selector = await fetch_selector(connection.get_entries, request, labels)
        expected = dict(zip(prefixes, map(selector.select_route, prefixes), strict=True))
        assert dict(zip(prefixes, map(convert_route, read.value), strict=True)) == expected
        for address, lookup in zip(addresses, lookups, strict=True):
            request = LookupAddressRequest(address=str(address), minimum_height=height)
            selector = await fetch_selector(connection.lookup_address, request, labels)
            prefix = selector.find_longest_match(address)
            for match in (lookup.value, table.lookup_address(address)):
                actual = match and (match[0], convert_route(match[1]))
                assert actual == (prefix and (prefix, expected[prefix]))
        assert table.route_count == len(list(table.iter_routes()))

    renewal = deployment.sign_request([], control=Renewal(ORIGIN_IDS["renewed"], 0))
    await deployment.deliver_request(renewal)
    with closing(deployment.connect_node(0)) as connection:
        for _ in range(4):
            await asyncio.gather(*map(deployment.deliver_request, draw_requests()))
            for labels in ({}, LABELS):
                await compare_reader(connection, labels)
    drains = [Drain(origin_id, next(versions), is_drained=False) for origin_id in origin_ids[1:]]
    requests = [deployment.sign_request([], control=drain) for drain in drains]
    await asyncio.gather(*map(deployment.deliver_request, requests))
