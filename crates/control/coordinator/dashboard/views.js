// Renders API responses. Every value enters the page as text, never as markup.

/** @import { HistoryEvent, Host, Overview, Replica, UploadList } from "./api.js" */

const HOST_STATES = ["ready", "draining", "drained", "suspect", "expired", "lost"];
const MAX_UPLOAD_ROWS = 20;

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

/** @param {Overview} overview */
export function renderOverview({ sessions, resumes, replicas }) {
  renderCards(
    "sessions",
    Object.entries(sessions).map(([state, count]) => [state, count.toLocaleString("en")]),
  );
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
  return createRow([`${id}`, state, `${status.term}`, `${status.applied_index}`], !status.is_ready);
}

/** @param {Host} host */
function describeHost({ id, state, health, vm_count, incarnation }) {
  return `${id}: ${state}, ${health}, ${vm_count} VMs, incarnation ${incarnation}`;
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
    square.className = host.state;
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
  );
  if (selected) {
    getElement("host-details").textContent = describeHost(selected);
    getElement("drain").hidden = selected.state.startsWith("drain");
    getElement("undrain").hidden = selected.state === "ready";
  }
}

/** @param {UploadList} list */
export function renderUploads({ uploads, silent_hosts, is_partial }) {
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
    const time = event.time.slice(5, 19).replace("T", " ");
    return createRow(
      [time, `${event.epoch}`, event.cause, event.host ?? "", result],
      event.rejection !== null,
    );
  });
  renderTable("history", ["Time (UTC)", "Epoch", "Cause", "Host", "Result"], rows);
}
