"""Runs the status page's script against a mock document, clock and server."""

import json
from pathlib import Path

import pytest
import quickjs

SCRIPT_PATH = Path(__file__).parents[1] / "crates/curlew-node/src/http/page/page.js"
MOCK_BROWSER = """
var nowMs = 0, elements = {}, listeners = {}, intervalCallbacks = [], responses = {};
Date.now = () => nowMs;
var document = {
  getElementById: (id) => elements[id] ??= {
    textContent: "",
    addEventListener: (type, listener) => listeners[type] = listener,
  },
};
var AbortSignal = { timeout() {} };
var setTimeout = () => {};
var setInterval = (callback) => intervalCallbacks.push(callback);
var fetch = (path) => new Promise((resolve) => path in responses && resolve(responses[path]));
"""
ROUTE = {"prefix": "192.0.2.0/24", "next_hops": ["10.0.0.1"], "weights": []}


@pytest.fixture
def page():
    context = quickjs.Context()
    context.eval(MOCK_BROWSER + SCRIPT_PATH.read_text(encoding="utf-8"))
    return context


def get_text(page):
    return page.eval("Object.values(elements).map((element) => element.textContent).join()")


def look_up_address(page, address):
    page.eval(f"""
        document.getElementById("address").value = {json.dumps(address)};
        listeners.submit({{ preventDefault() {{}} }});
    """)
    while page.execute_pending_job():
        pass


def test_name_invalid_address_and_clear_answer_during_next_lookup(page):
    look_up_address(page, ".")
    assert "expected an IPv4 or IPv6 address" in get_text(page)
    look_up_address(page, "192.0.2.1")
    assert "expected" not in get_text(page)


@pytest.mark.parametrize("read_body", [f"({json.dumps(ROUTE)})", "{ throw new Error('late'); }"])
def test_ignore_answer_of_earlier_lookup(page, read_body):
    page.eval("""
        var sendResponse;
        responses["v1/lookup/192.0.2.1"] = new Promise((resolve) => sendResponse = resolve);
    """)
    look_up_address(page, "192.0.2.1")
    look_up_address(page, "198.51.100.1")
    expected_text = get_text(page)
    page.eval(f"sendResponse({{ ok: true, json: async () => {read_body} }})")
    while page.execute_pending_job():
        pass
    assert get_text(page) == expected_text


@pytest.mark.parametrize(
    ("body", "expected_text"),
    [(ROUTE, "192.0.2.0/24 via 10.0.0.1"), ({"error": "no route"}, "no route")],
)
def test_advance_age_of_lookup(page, body, expected_text):
    page.eval(f"""
        var body = {json.dumps(body | {"age_ms": 300})};
        responses["v1/lookup/192.0.2.1"] = {{ ok: !body.error, json: async () => body }};
    """)
    look_up_address(page, "192.0.2.1")
    assert expected_text in get_text(page)
    assert "300 ms" in get_text(page)
    page.eval("nowMs += 5000; intervalCallbacks.forEach((callback) => callback())")
    assert "5.3 s" in get_text(page)


@pytest.mark.parametrize(
    ("fields", "expected_text"),
    [
        ({"problems": ["region east is unreachable"]}, "region east is unreachable"),
        ({"problems": ["The table is full"], "entry_count": 9}, "The table is full"),
    ],
)
def test_name_problem_in_banner(page, fields, expected_text):
    status = {
        "node": 0,
        "nodes": [{"name": "north-0", "region": 0}],
        "regions": ["north"],
        "state": "voting",
        **fields,
    }
    page.eval(f"renderHeader({json.dumps(status)})")
    assert expected_text in page.eval("elements.banner.textContent")
    assert page.eval("elements.banner.className") == "warning"


@pytest.mark.parametrize(
    ("quorum_margin", "proposer", "expected_text", "expected_class"),
    [(0, 0, "north-0", ""), (-1, 0, "none", "error"), (0, None, "none", "error")],
)
def test_show_only_proposer_that_can_commit(
    page, quorum_margin, proposer, expected_text, expected_class
):
    status = {
        "quorum": 3,
        "quorum_margin": quorum_margin,
        "proposer": proposer,
        "term": 7,
        "age_ms": None,
        "nodes": [{"name": "north-0", "region": 0}],
        "regions": ["north"],
    }
    page.eval(f"renderCards({json.dumps(status)})")
    assert page.eval("elements.proposer.textContent") == expected_text
    assert page.eval("elements.proposer.className") == expected_class
    assert ("without a quorum" in get_text(page)) == (quorum_margin < 0)
