// Renders API responses. Every value enters the page as text, never as markup.

/** @import { HistoryEvent, Host, Overview, Replica, UploadList } from "./api.js" */

const HOST_STATES = ["ready", "draining", "drained", "suspect", "expired", "lost"];
/** The states of hosts that send heartbeats. The health of the others is outdated. */
const LIVE_STATES = ["ready", "draining", "drained"];
const MAX_UPLOAD_ROWS = 20;
/** A refresh interval, plus the time for which an overview waits for a silent replica. */
const MAX_CURRENT_AGE_MS = 5000;

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} tag @param {(string | Node)[]} children @param {string} className */
function createElement(tag, children, className = "") {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @param {(string | Node)[]} cells */
function createRow(cells, isProblem = false) {
  return createElement(
    "tr",
    cells.map((cell) => createElement("td", [cell])),
    isProblem ? "problem" : "",
  );
}

/** @param {string} id @param {string[]} header @param {HTMLElement[]} rows */
function renderTable(id, header, rows) {
  const headerRow = createElement(
    "tr",
    header.map((name) => createElement("th", [name])),
  );
  getElement(id).replaceChildren(headerRow, ...rows);
}

/** @param {string} id @param {string[][]} cards the label and the value of each card */
function renderCards(id, cards) {
  getElement(id).replaceChildren(
    ...cards.map(([label, value]) =>
      createElement("div", [createElement("b", [value]), label], label),
    ),
  );
}

/** Hides the page's content, and removes every figure and message. */
export function clearViews() {
  getElement("content").hidden = true;
  renderHosts([], undefined);
  document
    .querySelectorAll("[role=alert], table, .cards, .note, #legend, #hosts")
    .forEach((element) => element.replaceChildren());
  /** @type {HTMLFormElement} */ (getElement("history-form")).reset();
}

/** @param {number} ageMs the time since the overview arrived */
export function renderAge(ageMs) {
  const isStale = ageMs > MAX_CURRENT_AGE_MS;
  getElement("content").classList.toggle("stale", isStale);
  getElement("age").textContent = isStale
    ? `The figures are ${Math.round(ageMs / 1000)} s old.`
    : "";
}

/** @param {Host} host */
function isUnhealthy({ state, health }) {
  return LIVE_STATES.includes(state) && health !== "healthy";
}

/** @param {Overview} overview */
export function renderOverview(overview) {
  const { sessions, deleted_count, resumes, are_resumes_partial, replicas } = overview;
  getElement("content").hidden = false;
  getElement("problems").replaceChildren(
    ...overview.problems.map(({ severity, message }) => createElement("li", [message], severity)),
  );
  const counts = {
    ...sessions,
    dead: sessions.dead - deleted_count,
    deleted: deleted_count,
    "of these need a rollback": overview.rollback_required_count,
  };
  renderCards(
    "sessions",
    Object.entries(counts).map(([state, count]) => [state, count.toLocaleString("en")]),
  );
  getElement("resumes-note").textContent = are_resumes_partial
    ? "May be incomplete: a replica is silent, or started in the last 5 minutes."
    : "";
  const formatSeconds = (/** @type {number | undefined} */ seconds) =>
    seconds === undefined ? "–" : `${Math.round(seconds * 1000).toLocaleString("en")} ms`;
  renderCards("resumes", [
    ["count", (resumes?.count ?? 0).toLocaleString("en")],
    ["p50", formatSeconds(resumes?.p50_seconds)],
    ["p99", formatSeconds(resumes?.p99_seconds)],
    ["max", formatSeconds(resumes?.max_seconds)],
  ]);
  renderTable(
    "replicas",
    ["Replica", "State", "Term", "Applied index"],
    replicas.map(createReplicaRow),
  );
}

/** @param {Replica} replica */
function createReplicaRow({ id, status, error }) {
  if (!status) return createRow([`${id}`, `unreachable: ${error}`, "", ""], true);
  const role = status.is_leader ? "leader" : "follower";
  const state = status.is_ready ? role : "not ready";
  const storeFault = status.is_store_failing ? ", cannot use the store" : "";
  return createRow(
    [`${id}`, state + storeFault, `${status.term}`, `${status.applied_index}`],
    !status.is_ready || status.is_store_failing,
  );
}

/** @param {Host} host */
function describeHost({ id, state, is_draining, health, vm_count, incarnation }) {
  const silence = is_draining ? "no heartbeat, drain pending" : "no heartbeat";
  const condition = LIVE_STATES.includes(state) ? health : silence;
  return `${id}: ${state}, ${condition}, ${vm_count} VMs, incarnation ${incarnation}`;
}

/**
 * Updates the squares in place, which keeps the keyboard focus.
 * @param {Host[]} hosts @param {Host | undefined} selected
 */
export function renderHosts(hosts, selected) {
  const map = getElement("hosts");
  const squares = /** @type {HTMLElement[]} */ ([...map.children]);
  const maxVmCount = hosts.reduce((maximum, host) => Math.max(maximum, host.vm_count), 1);
  hosts.forEach((host, index) => {
    const square = squares[index] ?? map.appendChild(createElement("button", []));
    square.className = isUnhealthy(host) ? "unhealthy" : host.state;
    square.title = describeHost(host);
    square.dataset.host = host.id;
    square.ariaPressed = `${host === selected}`;
    square.style.setProperty("--fill", `${(100 * host.vm_count) / maxVmCount}%`);
  });
  squares.slice(hosts.length).forEach((square) => square.remove());
  const countHosts = (/** @type {string} */ state) =>
    hosts.filter((host) => host.state === state).length;
  getElement("legend").replaceChildren(
    ...HOST_STATES.map((state) => createElement("span", [`${countHosts(state)} ${state}`], state)),
    createElement("span", [`${hosts.filter(isUnhealthy).length} live but unhealthy`], "unhealthy"),
  );
  getElement("host-details").textContent = selected
    ? describeHost(selected)
    : "Select a host. A square fills with the host's VM count.";
  getElement("drain").hidden = !selected || selected.is_draining;
  getElement("undrain").hidden = !selected?.is_draining;
}

/** @param {UploadList | undefined} list */
export function renderUploads(list) {
  if (!list) return ["uploads", "uploads-note"].forEach((id) => getElement(id).replaceChildren());
  const { uploads, silent_hosts, is_partial } = list;
  const rows = uploads.slice(0, MAX_UPLOAD_ROWS).map((upload) => {
    const bar = document.createElement("progress");
    bar.value = upload.done_bytes / Math.max(upload.total_bytes, 1);
    const size = `${(upload.total_bytes / 2 ** 20).toFixed(1)} MiB`;
    return createRow([
      upload.session,
      upload.host,
      bar,
      size,
      `${upload.age_seconds.toFixed(0)} s`,
    ]);
  });
  renderTable("uploads", ["Session", "Host", "Progress", "Captured", "Age"], rows);
  const silence = silent_hosts.length ? ` No answer from ${silent_hosts.join(", ")}.` : "";
  const scope = is_partial ? " on a sample of the evicting hosts" : "";
  getElement("uploads-note").textContent =
    `The oldest ${rows.length} of ${uploads.length}${scope}.${silence}`;
}

/** @param {HistoryEvent[]} events */
export function renderHistory(events) {
  const rows = events.map((event) => {
    const state = event.rollback_required ? `${event.state} (rollback required)` : event.state;
    const result = event.rejection ? `rejected: ${event.rejection}` : state;
    const time = event.time?.slice(5, 19).replace("T", " ") ?? "unknown";
    return createRow(
      [time, `${event.epoch}`, event.cause, event.host ?? "", result],
      event.rejection !== null,
    );
  });
  renderTable("history", ["Time (UTC)", "Epoch", "Cause", "Host", "Result"], rows);
}
