// Polls the node's latest sample, and renders every section from it.

import { createHtml, updateChildren } from "./dom.js";
import {
  formatBytes,
  formatCount,
  formatDelay,
  formatLatency,
  formatRate,
  formatTime,
} from "./format.js";
import { createPlot } from "./plot.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
// A sample is up to 1 s old when it is fetched, and the next poll follows 1 s later.
const MAX_AGE_MS = 4000;

const listQuantileSeries = (prefix) => [
  { field: `${prefix}_p99_ms`, label: "p99", tone: "primary" },
  { field: `${prefix}_p50_ms`, label: "p50", tone: "secondary" },
];

const PLOTS = [
  {
    title: "Throughput",
    formatValue: formatRate,
    series: [
      { field: "delivered_per_s", label: "all senders", tone: "primary" },
      { field: "published_per_s", label: "this node", tone: "secondary" },
    ],
  },
  { title: "Publish to receipt", formatValue: formatLatency, series: listQuantileSeries("receipt") },
  { title: "Log write and sync", formatValue: formatLatency, series: listQuantileSeries("commit") },
];

// A member is in the first state that applies.
const HEALTH_STATES = [
  { label: "equivocated", tone: "evidence", applies: (member) => member.equivocating },
  { label: "offline", tone: "critical", applies: (member) => member.connection === "disconnected" },
  {
    label: "disk stalled",
    tone: "critical",
    applies: (member) => member.connection === "self" && latest.status.disk_stalled,
  },
  { label: "lagging", tone: "warning", applies: (member) => member.lagging },
  { label: "no ack", tone: "warning", applies: (member) => !member.available },
  { label: "blocked", tone: "warning", applies: (member) => member.blocker },
  { label: "healthy", tone: "good", applies: () => true },
];

let selectedNode = null;
let latest = null;
let sampledAtMs = Date.now();

const compareNames = new Intl.Collator("en", { numeric: true }).compare;
const getElement = (id) => document.getElementById(id);
const getHealth = (member) => HEALTH_STATES.find((state) => state.applies(member));
const formatMember = (member) => `Node ${member.node} · ${member.firm}`;
const formatLag = (member) => `${member.lag_s} s, ${formatCount(member.lag_batch_count)} batches`;
const formatRoundTrip = ({ round_trip_us }) =>
  formatLatency(round_trip_us && Math.round(round_trip_us / 100) / 10);

function updateSection(id, children) {
  updateChildren(getElement(id), [...createHtml("div", {}, ...children).childNodes]);
}

// A leading setting, such as tls.certificate, keeps its case.
const capitalizeSentence = (text) => text.replace(/^[a-z](?=[a-z]* )/, (it) => it.toUpperCase());

// Text between backticks is a command.
const createTextWithCode = (text) =>
  text.split("`").map((part, index) => (index % 2 ? createHtml("code", {}, part) : part));

function renderConditions(conditions, tone) {
  const formatFirm = (firm) => (firm === latest?.status.firm ? `${firm} (your firm)` : firm);
  const createItem = ({ description, remedy, firms }) =>
    createHtml(
      "li",
      {},
      createHtml("strong", {}, capitalizeSentence(description)),
      createHtml("span", { class: "muted" }, "Next step"),
      createHtml("span", { class: "remedy" }, ...createTextWithCode(capitalizeSentence(remedy))),
      createHtml("span", { class: "muted" }, "Call"),
      createHtml("span", { class: "firms" }, firms.map(formatFirm).sort(compareNames).join(", ")),
    );
  getElement("conditions").className = `card ${tone}`;
  updateSection("conditions", conditions.map(createItem));
}

function renderState(label, tone) {
  getElement("state").className = tone;
  updateSection("state", [label]);
  document.title = `${label} · Rivenhall`;
}

function renderHeader({ status, conditions }) {
  const isStalled = status.quorum_slack < 0;
  const isDegraded = conditions.length > 0 || status.members.some((member) => member.role === "voter" && !member.available);
  const [label, tone] = !status.ready ? ["Not ready", "critical"]
    : isStalled ? ["Stalled", "critical"]
    : isDegraded ? ["Degraded", "warning"]
    : ["Healthy", "good"];
  renderState(label, tone);
  const committee = `committee ${status.committee_digest.slice(0, 8)} · epoch ${status.epoch}`;
  updateSection("identity", [`${formatMember(status)} · v${status.version} · ${committee}`]);
  updateSection("updated", [`Updated ${formatTime(sampledAtMs)} UTC`]);
  renderConditions(conditions, tone);
}

// The last sample stays readable, because it may show why the node stopped.
function renderAge() {
  const ageMs = Date.now() - sampledAtMs;
  if (!document.body.classList.toggle("stale", ageMs > MAX_AGE_MS)) return;
  renderState("Node unreachable", "critical");
  if (!latest) return;
  const [age, { node, firm }] = [`${formatCount(ageMs / 1000)} s`, latest.status];
  updateSection("updated", [`Data from ${formatTime(sampledAtMs)} UTC, ${age} old`]);
  const condition = {
    description: `no new data for ${age}: everything below is the node's last known state`,
    remedy: `check your tunnel, then run \`systemctl status rivenhall@${node}\` on the node's host`,
    firms: [firm],
  };
  renderConditions([condition, ...latest.conditions], "critical");
}

function createTile(title, value, detail, tone = "") {
  return createHtml(
    "div",
    { class: `card ${tone}` },
    createHtml("h2", {}, title),
    createHtml("div", { class: "value" }, value),
    createHtml("div", { class: "muted" }, detail),
  );
}

function describeOwnLag({ current, lag_ms }) {
  if (lag_ms == null) return "has not caught up since its start";
  const lag = `${(lag_ms / 1000).toFixed(1)} s`;
  return current ? `within ${lag} of its peers` : `last caught up ${lag} ago`;
}

function renderTiles({ status, recent }) {
  const { quorum, quorum_slack: slack, committee_size, disk_budget_bytes } = status;
  const point = recent ?? {};
  const period = `last ${Math.round(point.interval_s ?? 0)} s`;
  updateSection("tiles", [
    createTile(
      "Quorum",
      `${quorum + slack} of ${committee_size}`,
      `${quorum} needed, slack ${slack}`,
      ["critical", "warning", "good"][Math.sign(slack) + 1],
    ),
    createTile(
      `Delivered, ${period}`,
      formatRate(point.delivered_per_s),
      `${formatCount(status.delivered_count)} messages in total`,
    ),
    createTile(
      `Receipt p99, ${period}`,
      formatLatency(point.receipt_p99_ms),
      `${formatBytes(status.queued_bytes)} queued`,
    ),
    createTile(
      "This node",
      status.current ? "Current" : status.disk_stalled ? "Disk stalled" : "Not current",
      describeOwnLag(status),
      status.current ? "" : "critical",
    ),
    createTile(
      "Disk",
      formatBytes(status.store_size_bytes),
      `of ${formatBytes(disk_budget_bytes)}, ${formatBytes(status.held_bytes)} held`,
      status.publishing_stops_in_s === null ? "" : "warning",
    ),
  ]);
}

function createMemberButton(member) {
  const { label, tone } = getHealth(member);
  const distance = member.connection === "self" ? "this node" : formatRoundTrip(member);
  const attributes = {
    id: `member-${member.node}`,
    class: `member ${tone}`,
    value: member.node,
    title: `${formatMember(member)}: ${label}`,
    "aria-pressed": member.node === selectedNode,
  };
  return createHtml(
    "button",
    attributes,
    createHtml("strong", {}, member.node),
    createHtml("span", {}, member.firm),
    createHtml("span", {}, tone === "good" ? distance : label),
  );
}

function createMemberDetails(member) {
  return Object.entries({
    Member: formatMember(member),
    Role: member.role,
    Connection: member.connection,
    "Round trip": formatRoundTrip(member),
    Lag: formatLag(member),
    "Messages sent": formatCount(member.delivered_count),
    "Stored height": formatCount(member.stored_height),
    "Acked height": formatCount(member.acked_height),
    "Delivered height": formatCount(member.delivered_height),
    "Disk recoveries": member.recovery_count,
    Version: member.version ?? "unknown",
    "Highest protocol version": member.max_protocol_version ?? "unknown",
  }).map(([term, value]) =>
    createHtml("div", {}, createHtml("dt", {}, term), createHtml("dd", {}, value)),
  );
}

function renderMembers() {
  const { members } = latest.status;
  const isMember = ({ role }) => ["voter", "learner", "observer"].includes(role);
  const createRegion = ([region, group]) => {
    const availableCount = group.filter((member) => member.available).length;
    const heading = createHtml("h3", {}, `${region} · ${availableCount} of ${group.length}`);
    const buttons = group.map((member) => createMemberButton(member));
    return createHtml("div", {}, heading, createHtml("div", { class: "members" }, ...buttons));
  };
  const byHealth = Map.groupBy(members.filter(isMember), getHealth);
  const createLegendEntry = (state) =>
    createHtml("span", { class: state.tone }, `${byHealth.get(state).length} ${state.label}`);
  const selected = members[selectedNode];
  updateSection("regions", [...Map.groupBy(members.filter(isMember), ({ region }) => region)].map(createRegion));
  updateSection("legend", HEALTH_STATES.filter((it) => byHealth.has(it)).map(createLegendEntry));
  updateSection("member-details", selected ? createMemberDetails(selected) : []);
}

// A row whose description is falsy is omitted.
function renderTable(id, emptyText, rows) {
  const createRow = ([name, description]) =>
    createHtml("tr", {}, createHtml("th", {}, name), createHtml("td", {}, description));
  const elements = rows.filter(([, description]) => description).map(createRow);
  const placeholder = createHtml("p", { class: "muted" }, emptyText);
  updateSection(id, [elements.length > 0 ? createHtml("table", {}, ...elements) : placeholder]);
}

function describeConsumer({ lag_message_count, abandoned }) {
  const lag = `${formatCount(lag_message_count)} messages behind`;
  if (!abandoned) return latest.status.current ? lag : `${lag} this node, which is not current`;
  const badge = createHtml("strong", { class: "badge warning" }, "Abandoned");
  return createHtml("span", {}, badge, ` ${lag}, which may be deleted`);
}

function renderTables({ status, consumers }) {
  const listMemberRows = (describe) => status.members.map((it) => [formatMember(it), describe(it)]);
  const { archive, damaged_batch_count } = status;
  const holders = Object.entries(status.holder_firms).map((entry) => entry.join(" of "));
  renderTable("stalls", "No member lags, and no chain is blocked.", [
    ...listMemberRows(({ blocker: it }) =>
      it && `Batch ${it.height} has waited ${it.duration_s} s for ${it.waiting_for}`),
    ...listMemberRows((member) => member.lagging && `Lags by ${formatLag(member)}`),
  ]);
  renderTable("retention", "Nobody keeps this node from freeing space.", [
    ["Held by", holders.join(", ")],
    ["Held data", holders.length > 0 && formatBytes(status.held_bytes)],
    ["Publishing stops", formatDelay(status.publishing_stops_in_s)],
    ["Over their share", status.firms_over_share.join(", ")],
    ["Never connected", status.unconnected_consumers.join(", ")],
    ["Abandoned nodes", status.abandoned_nodes.join(", ")],
    ["Damage", damaged_batch_count && `${damaged_batch_count} batches await repair`],
    ["Archive", archive && (archive.error ?? `${archive.pending_batch_count} batches pending`)],
    ...consumers.map((consumer) => [`Consumer ${consumer.name}`, describeConsumer(consumer)]),
  ]);
  renderTable("evidence", "No member has equivocated or sent an invalid message.", [
    ...listMemberRows(({ equivocating }) => equivocating && "Signed two batches at one height"),
    ...listMemberRows(({ conflict_count: count }) => count && `Reused ${count} producer sequences`),
    ...listMemberRows(({ fault_count: count, fault_counts }) =>
      count && `${formatCount(count)} rejected messages: ${Object.keys(fault_counts).join(", ")}`),
  ]);
}

function renderGovernance({ status, proposals }) {
  const { epoch, decided_epoch, protocol_version, members } = status;
  const formatRole = (role) => members.filter((it) => it.role === role).map(formatMember).join(", ");
  const describeProposal = ({ digest, approved, missing_firms }) => [
    `Proposal ${digest.slice(0, 8)}`,
    approved ? "Approved; waits for the nodes to accept it" : `Not approved by ${missing_firms.join(", ")}`,
  ];
  renderTable("governance", "", [
    ["Epoch", decided_epoch > epoch ? `${epoch}, entering ${decided_epoch}` : `${epoch}`],
    ["Protocol version", `${protocol_version}`],
    ["Learners", formatRole("learner")],
    ["Observers", formatRole("observer")],
    ["Removed, not sealed", formatRole("removed")],
    ...proposals.map(describeProposal),
  ]);
}

async function fetchData() {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  return (await fetch("dashboard.json", { signal })).json();
}

async function pollNode() {
  const data = await fetchData().catch(() => null);
  setTimeout(pollNode, POLL_INTERVAL_MS);
  if (!data) return;
  [latest, sampledAtMs] = [data, Date.now() - data.age_ms];
  renderHeader(data);
  renderTiles(data);
  updateSection("plots", PLOTS.map((plot) => createPlot(plot, data.points)));
  renderMembers();
  renderTables(data);
  renderGovernance(data);
  renderAge();
}

getElement("regions").onclick = ({ target }) => {
  const button = target.closest("button");
  if (!button) return;
  selectedNode = selectedNode === Number(button.value) ? null : Number(button.value);
  renderMembers();
};
setInterval(renderAge, POLL_INTERVAL_MS);
pollNode();
