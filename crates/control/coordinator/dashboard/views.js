// Renders the overview, the uploads and a session's history.

import {
  createDashboardLinks,
  createRow,
  formatBytes,
  formatCount,
  getElement,
  renderCards,
  renderProblems,
  renderTable,
} from "./elements.js";
import { renderHosts, renderZones } from "./hosts.js";

/** @import { HistoryEvent, Overview, Replica, UploadList } from "./api.js" */

const MAX_NAMED_HOSTS = 5;
const MAX_UPLOAD_ROWS = 20;
/** A refresh interval, plus the time for which an overview waits for a silent replica. */
const MAX_CURRENT_AGE_MS = 5000;

/** Hides the page's content, and removes every figure and message. */
export function clearViews() {
  getElement("content").hidden = true;
  /** @type {HTMLInputElement} */ (getElement("host-search")).value = "";
  renderHosts([], undefined);
  document
    .querySelectorAll(
      "[role=alert], table, .cards, .note, #legend, #hosts, #alternatives, #cell-name",
    )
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

/** Links to the dashboards of `replicas`, for when this one does not answer. @param {Replica[]} replicas */
export function renderAlternatives(replicas) {
  const urls = replicas.map(({ url }) => url).filter((url) => url !== location.origin);
  const links = createDashboardLinks(urls);
  getElement("alternatives").replaceChildren(
    ...(links.length ? ["Other replicas:", ...links] : []),
  );
}

/** @param {Overview} overview */
export function renderOverview(overview) {
  const { sessions, deleted_count, resumes, are_resumes_partial, replicas } = overview;
  getElement("content").hidden = false;
  renderProblems("problems", overview.problems);
  renderZones(overview.are_counts_unknown ? [] : overview.hosts);
  getElement("host-section").hidden = overview.are_counts_unknown;
  const counts = {
    ...sessions,
    dead: sessions.dead - deleted_count,
    deleted: deleted_count,
    "of all need a rollback": overview.rollback_required_count,
  };
  renderCards(
    "sessions",
    Object.entries(counts).map(([state, count]) => [
      state,
      overview.are_counts_unknown ? "unknown" : formatCount(count),
    ]),
  );
  getElement("resumes-note").textContent = are_resumes_partial
    ? "May be incomplete: a replica is silent, or started in the last 5 minutes."
    : "";
  const formatSeconds = (/** @type {number | undefined} */ seconds) =>
    seconds === undefined ? "–" : `${formatCount(Math.round(seconds * 1000))} ms`;
  renderCards("resumes", [
    ["count", formatCount(resumes?.count ?? 0)],
    ["p50", formatSeconds(resumes?.p50_seconds)],
    ["p99", formatSeconds(resumes?.p99_seconds)],
    ["max", formatSeconds(resumes?.max_seconds)],
  ]);
  renderTable(
    "replicas",
    ["Replica", "State", "Term", "Applied index", "Archive lag"],
    replicas.map(createReplicaRow),
  );
}

/** @param {Replica} replica */
function createReplicaRow({ id, status, error }) {
  if (!status) return createRow([`${id}`, `unreachable: ${error}`, "", "", ""], true);
  const role = status.is_leader ? "leader" : "follower";
  const state = status.is_ready ? role : "not ready";
  const storeFault = status.is_store_failing ? ", cannot use the store" : "";
  return createRow(
    [
      `${id}`,
      state + storeFault,
      `${status.term}`,
      `${status.applied_index}`,
      `${formatCount(status.archive_lag_millis)} ms`,
    ],
    !status.is_ready || status.is_store_failing,
  );
}

/** @param {UploadList | undefined} list */
export function renderUploads(list) {
  if (!list) return ["uploads", "uploads-note"].forEach((id) => getElement(id).replaceChildren());
  const { uploads, silent_hosts, is_partial } = list;
  const rows = uploads.slice(0, MAX_UPLOAD_ROWS).map((upload) => {
    const bar = document.createElement("progress");
    bar.value = upload.done_bytes / Math.max(upload.total_bytes, 1);
    const size = formatBytes(upload.total_bytes);
    return createRow([
      upload.session,
      upload.host,
      bar,
      size,
      `${upload.age_seconds.toFixed(0)} s`,
    ]);
  });
  renderTable("uploads", ["Session", "Host", "Progress", "Captured", "Age"], rows);
  const names = silent_hosts.slice(0, MAX_NAMED_HOSTS).join(", ");
  const otherCount = silent_hosts.length - MAX_NAMED_HOSTS;
  const silence = names
    ? ` No answer from ${names}${otherCount > 0 ? ` and ${otherCount} more` : ""}.`
    : "";
  const scope = is_partial ? " on the 64 hosts that were asked, the evicting ones first" : "";
  const summary =
    rows.length < uploads.length
      ? `The oldest ${rows.length} of ${uploads.length}`
      : `${uploads.length || "None"} in flight`;
  getElement("uploads-note").textContent = `${summary}${scope}.${silence}`;
}

/** @param {HistoryEvent} event */
function describeResume({ resume_millis, drain_wait_millis }) {
  const wait = drain_wait_millis
    ? `, ${formatCount(drain_wait_millis)} ms of them for a drain`
    : "";
  return resume_millis === null ? "" : ` after ${formatCount(resume_millis)} ms${wait}`;
}

/** @param {HistoryEvent[]} events */
export function renderHistory(events, isTruncated = false) {
  getElement("history-note").textContent = isTruncated
    ? "Earlier events are no longer retained."
    : "";
  const rows = events.map((event) => {
    const state = event.rollback_required ? `${event.state} (rollback required)` : event.state;
    const result = event.rejection ? `rejected: ${event.rejection}` : state + describeResume(event);
    const time = event.time
      ? new Date(event.time).toISOString().slice(5, 23).replace("T", " ")
      : "unknown";
    return createRow(
      [time, `${event.epoch}`, event.cause, event.host ?? "", result],
      event.rejection !== null,
    );
  });
  renderTable("history", ["Time (UTC)", "Epoch", "Cause", "Host", "Result"], rows);
}
