// Renders /v1/status. All data enters the document as text nodes, never as markup.

const REFRESH_INTERVAL_MS = 1000;
const RELAY_REFRESH_INTERVAL_MS = 5000;
const REQUEST_TIMEOUT_MS = 3000;
const LOOKUP_AGE_INTERVAL_MS = 100;
const PLOT_SPAN_MS = 300_000;
// Samples further apart are not connected, so a stall shows as a gap.
const PLOT_GAP_MS = 2500;
// Upper bounds of the latency axis. Samples above the last are drawn at the top.
const PLOT_LIMITS_MS = [100, 200, 400, 800, 2000, 4000];

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => count.toLocaleString("en");
const formatHeight = ([epoch, term, sequence]) => `epoch ${epoch}, term ${term}, sequence ${sequence}`;

function formatDuration(durationMs) {
  if (durationMs < 1000) return `${Math.round(durationMs)} ms`;
  if (durationMs < 120_000) return `${(durationMs / 1000).toFixed(1)} s`;
  return `${Math.round(durationMs / 60_000)} min`;
}

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

const createHtml = (tag, attributes, ...children) => fillElement(document.createElement(tag), attributes, children);
const createSvg = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

function setText(id, text, className) {
  getElement(id).textContent = text;
  if (className !== undefined) getElement(id).className = className;
}

// Keeps equal children in place, with their focus and tooltips.
function setChildren(id, children) {
  const current = getElement(id).children;
  if (current.length !== children.length || children.some((child, index) => !child.isEqualNode(current[index]))) {
    getElement(id).replaceChildren(...children);
  }
}

function setCard(id, value, detail, className = "") {
  setText(id, value, className);
  setText(`${id}-detail`, detail);
}

function renderHeader(status) {
  const { name, region } = status.nodes[status.node];
  document.title = `Curlew ${name}`;
  setText("name", name);
  const facts = [`Node ${status.node} in ${status.regions[region]}`,
    (status.non_voting_reason ?? status.state).replace("_", " "),
    `clock offset ${status.clock_offset_ms} ms`, `version ${status.version}`];
  setText("identity", facts.join(" · "));
  const { problems } = status;
  const setBanner = (text, className) => setText("banner", [text, ...problems].join("\n"), className);
  if (status.read_error) {
    setBanner(`Not ready: ${status.read_error}.`, "error");
  } else if (status.write_error) {
    setBanner(`Serving the last certified view. Not ready for writes: ${status.write_error}.`, "error");
  } else {
    setBanner("Ready for reads and writes.", problems.length ? "warning" : "ok");
  }
}

// A term cannot end without a quorum, so its proposer keeps the role only in name.
const getProposer = (status) => status.quorum_margin < 0 ? undefined : status.nodes[status.proposer];

function renderCards(status) {
  const margin = status.quorum_margin;
  setCard("margin", margin > 0 ? `+${margin}` : margin,
    `${status.quorum + margin} of ${status.nodes.length} nodes can vote, ${status.quorum} needed`,
    ["error", "warning", "ok"][Math.sign(margin) + 1]);
  const proposer = getProposer(status);
  const reason = margin < 0 ? "no node can commit without a quorum" : status.complaint;
  setCard("proposer", proposer?.name ?? "none",
    [`term ${status.term}`, status.regions[proposer?.region], reason].filter(Boolean).join(", "),
    proposer ? (reason ? "warning" : "") : "error");
  if (status.age_ms === null) {
    setCard("age", "no view", "", "error");
    setCard("routes", "unknown", "");
  } else {
    setCard("age", formatDuration(status.age_ms), formatHeight(status.height), status.write_error ? "warning" : "");
    setCard("routes", formatCount(status.route_count),
      `${formatCount(status.entry_count)} of ${formatCount(status.max_entry_count)} entries used`);
  }
}

function renderCatchUp(progress) {
  getElement("catch-up").hidden = !progress;
  if (!progress) return;
  getElement("catch-up-progress").value = progress.completed_fraction;
  setText("catch-up-detail",
    `${(progress.received_bytes / 2 ** 20).toFixed(1)} MiB received, toward ${formatHeight(progress.target_height)}`);
}

function renderRegions(status) {
  setChildren("regions", status.regions.map((name, region) => {
    const nodes = status.nodes.filter((node) => node.region === region);
    const createCountCell = (predicate) => {
      const count = nodes.filter(predicate).length;
      return createHtml("td", { class: count < nodes.length ? "error" : "" }, `${count} of ${nodes.length}`);
    };
    const roundTrips = nodes.flatMap((node) => node.round_trip_ms ?? []).sort((left, right) => left - right);
    const badges = nodes.map(({ node, name, link, state }) => {
      const isNonVoting = state !== "voting" && link !== "down";
      const classNames = [link, isNonVoting && "non-voting", node === getProposer(status)?.node && "proposer"];
      return createHtml("span",
        { class: `node ${classNames.filter(Boolean).join(" ")}`, title: `${name}: ${state}, link ${link}` },
        isNonVoting ? `${node} ${state}` : node);
    });
    return createHtml("tr", {},
      createHtml("td", {}, name),
      createCountCell((node) => node.link !== "down"),
      createCountCell((node) => node.state === "voting"),
      createHtml("td", {}, roundTrips.length ? formatDuration(roundTrips[roundTrips.length >> 1]) : "–"),
      createHtml("td", {}, ...badges));
  }));
}

function formatLease({ lease_s, remaining_lease_ms, renewed_by }) {
  if (!lease_s) return "none";
  if (remaining_lease_ms !== null) return `${formatDuration(remaining_lease_ms)} of ${lease_s} s left`;
  return renewed_by === null ? "never renewed" : "expired";
}

function renderOrigins({ origins, next_hop_drains }) {
  getElement("origins-section").hidden = !origins.length && !next_hop_drains.length;
  setChildren("origins", origins.map((origin) => {
    const labels = Object.entries(origin.relay_selector).map(([key, value]) => `${key}=${value}`);
    return createHtml("tr", {},
      createHtml("td", {}, origin.name),
      createHtml("td", { class: { live: "", drained: "warning", stale: "error" }[origin.state] }, origin.state),
      createHtml("td", {}, origin.distance),
      createHtml("td", {}, formatLease(origin)),
      createHtml("td", {}, [origin.region, ...labels].filter(Boolean).join(", ")));
  }));
  const drains = next_hop_drains.map(({ next_hop, to }) => to ? `${next_hop} (to ${to})` : next_hop);
  setText("next-hop-drains", drains.length ? `Drained next hops: ${drains.join(", ")}` : "");
}

function renderPlot(status) {
  const { width, height } = getElement("plot").getBoundingClientRect();
  const [left, right, top, bottom] = [52, width - 14, 8, height - 22];
  const series = [["view-series", status.view_latency_ms], ["commit-series", status.commit_latency_ms]]
    .map(([className, samples]) => [className, samples.filter(([ageMs]) => ageMs <= PLOT_SPAN_MS)]);
  const maximumMs = Math.max(0, ...series.flatMap(([, samples]) => samples.map(([, latencyMs]) => latencyMs)));
  const limitMs = PLOT_LIMITS_MS.find((limit) => limit >= maximumMs) ?? PLOT_LIMITS_MS.at(-1);
  const getX = (ageMs) => right - (right - left) * ageMs / PLOT_SPAN_MS;
  const getY = (latencyMs) => bottom - (bottom - top) * Math.min(latencyMs / limitMs, 1);
  const children = [];
  for (let latencyMs = 0; latencyMs <= limitMs; latencyMs += limitMs / 4) {
    const y = getY(latencyMs);
    const prefix = latencyMs === limitMs && maximumMs > limitMs ? "≥" : "";
    children.push(createSvg("line", { x1: left, x2: right, y1: y, y2: y }),
      createSvg("text", { x: left - 6, y: y + 4, "text-anchor": "end" }, prefix + formatDuration(latencyMs)));
  }
  for (let ageMs = 0; ageMs <= PLOT_SPAN_MS; ageMs += 60_000) {
    children.push(createSvg("text", { x: getX(ageMs), y: height - 4, "text-anchor": "middle" },
      ageMs ? `−${ageMs / 60_000} min` : "now"));
  }
  for (const [className, samples] of series) {
    const segments = samples.map(([ageMs, latencyMs], index) => {
      const isConnected = index > 0 && samples[index - 1][0] - ageMs < PLOT_GAP_MS;
      return `${isConnected ? "L" : "M"}${getX(ageMs)},${getY(latencyMs)}h0`;
    });
    children.push(createSvg("path", { class: className, d: segments.join("") }));
  }
  setChildren("plot", children);
}

function renderEvidence(status) {
  const items = status.evidence.map((node) => createHtml("p", { class: "error" },
    `${status.nodes[node].name} signed two conflicting messages. `,
    createHtml("a", { href: `v1/evidence/${node}`, download: `evidence-${node}.json` }, "Download")));
  setChildren("evidence", items.length ? items : [createHtml("p", {}, "This node has seen no conflicting signatures.")]);
}

async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const body = await response.json();
  // "No route" is an answer from a view, and has its age.
  if (!response.ok && body.age_ms === undefined) throw new Error(body.error ?? body.state);
  return body;
}

async function refreshStatus() {
  try {
    const status = await fetchJson("v1/status");
    renderHeader(status);
    renderCards(status);
    renderCatchUp(status.catch_up);
    renderRegions(status);
    renderOrigins(status);
    renderPlot(status);
    renderEvidence(status);
    getElement("content").className = "";
  } catch (error) {
    setText("banner", `The node does not answer (${error.message}). The values below are out of date.`, "error");
    getElement("content").className = "stale";
  }
  setTimeout(refreshStatus, REFRESH_INTERVAL_MS);
}

async function refreshRelays() {
  try {
    const fleet = await fetchJson("v1/relays");
    const details = [
      `lag p50 ${formatDuration(fleet.median_lag_ms)}, p99 ${formatDuration(fleet.p99_lag_ms)}`,
      `${formatCount(fleet.silent_count)} silent`,
      `${formatCount(fleet.error_count)} with errors`,
      fleet.unreachable_node_count ? `${fleet.unreachable_node_count} nodes did not answer` : "",
    ];
    setCard("relays",
      fleet.relay_count ? `${formatCount(fleet.relay_count - fleet.behind_count)} of ${formatCount(fleet.relay_count)} current` : "none",
      fleet.relay_count ? details.filter(Boolean).join(", ") : "No relay has reported.",
      fleet.behind_count || fleet.error_count ? "warning" : "");
    const laggards = fleet.laggards.map(({ name, lag_ms, silent }) => `${name} (${formatDuration(lag_ms)}${silent ? ", silent" : ""})`);
    setText("relay-laggards", laggards.length ? `Furthest behind: ${laggards.join(", ")}` : "", "");
  } catch (error) {
    setCard("relays", "unknown", error.message, "error");
    setText("relay-laggards", "", "");
  }
  setTimeout(refreshRelays, RELAY_REFRESH_INTERVAL_MS);
}

// The time of the view that answered the displayed lookup, by this browser's clock.
let lookupViewTimeMs = null;
// Only the newest lookup may show its answer.
let lookupCount = 0;

function renderLookupAge() {
  setText("lookup-age", lookupViewTimeMs === null ? "" : `view age ${formatDuration(Date.now() - lookupViewTimeMs)}`);
}

function formatNextHops({ discard, next_hops, weights }) {
  if (discard) return "discard";
  return `via ${next_hops.map((address, index) => weights[index] ? `${address}@${weights[index]}` : address).join(", ")}`;
}

async function lookUpAddress(event) {
  event.preventDefault();
  const address = getElement("address").value.trim();
  if (!address) return;
  const [requestTimeMs, lookupIndex] = [Date.now(), ++lookupCount];
  lookupViewTimeMs = null;
  setText("lookup-answer", `Looking up ${address}…`, "");
  renderLookupAge();
  try {
    // A URL cannot hold these as a path segment.
    if (/^\.\.?$/.test(address)) throw new Error(`address is "${address}", expected an IPv4 or IPv6 address`);
    const answer = await fetchJson(`v1/lookup/${encodeURIComponent(address)}`);
    if (lookupIndex !== lookupCount) return;
    lookupViewTimeMs = requestTimeMs - answer.age_ms;
    setText("lookup-answer", answer.error ??
      `${answer.prefix} ${formatNextHops(answer)}\nmetric ${answer.metric}, operator ${answer.operator_id}` +
      (answer.origin ? `, origin ${answer.origin}` : ""), "");
  } catch (error) {
    if (lookupIndex !== lookupCount) return;
    setText("lookup-answer", error.message, "error");
  }
  renderLookupAge();
}

getElement("lookup").addEventListener("submit", lookUpAddress);
setInterval(renderLookupAge, LOOKUP_AGE_INTERVAL_MS);
refreshStatus();
refreshRelays();
