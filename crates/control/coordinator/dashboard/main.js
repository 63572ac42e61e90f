// Signs in, polls the API and handles the controls.

import { renderActivity, renderTenants } from "./activity.js";
import { renderCells } from "./cells.js";
import { getElement } from "./elements.js";
import { findMatchingHosts, renderHosts } from "./hosts.js";
import {
  clearViews,
  renderAge,
  renderAlternatives,
  renderHistory,
  renderOverview,
  renderUploads,
} from "./views.js";

/** @import { Host, Replica } from "./api.js" */

const REFRESH_INTERVAL_MS = 2000;
/** `/v1/activity` asks every host, so a large fleet refreshes it less often. */
const ACTIVITY_INTERVAL_PER_HOST_MS = 12;
const AGE_INTERVAL_MS = 500;
const REQUEST_TIMEOUT_MS = 15000;
const TOKEN_KEY = "sandplane-token";

/** @type {Host[]} */
let hosts = [];
/** @type {Replica[]} */
let replicas = [];
/** @type {string | undefined} */
let selectedHostId;
/** @type {string | undefined} The session whose history is shown. */
let sessionId;
/** @type {number | undefined} When the overview arrived. */
let overviewTime;
/** @type {Host | undefined} The host as it was before a request whose outcome is unknown. */
let unconfirmedHost;
/** Ends the open requests when the token changes. */
let tokenScope = new AbortController();

/** The server has answered with a 4xx, so it has applied nothing. */
class Refusal extends Error {}

/** @param {string} id */
function readInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id)).value.trim();
}

function findSelectedHost() {
  return hosts.find((host) => host.id === selectedHostId);
}

/** Removes all data. It is shown again once a replica has accepted `token`. @param {string | null} token */
function setToken(token) {
  if (token) sessionStorage.setItem(TOKEN_KEY, token);
  else sessionStorage.removeItem(TOKEN_KEY);
  tokenScope.abort();
  tokenScope = new AbortController();
  [hosts, replicas] = [[], []];
  selectedHostId = sessionId = overviewTime = unconfirmedHost = undefined;
  clearViews();
  getElement("sign-in").hidden = token !== null;
  getElement("sign-out").hidden = token === null;
}

/** Sends a GET, or a POST if there is a `body`. @param {string} path @param {object} [body] */
async function callApi(path, body) {
  const response = await fetch(`/v1/${path}`, {
    method: body ? "POST" : "GET",
    headers: {
      Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`,
      "Content-Type": "application/json",
    },
    body: JSON.stringify(body),
    signal: AbortSignal.any([tokenScope.signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
  }).catch((cause) => {
    throw new Error(`no answer from ${location.host}.`, { cause });
  });
  const result = await response.json();
  if (response.status === 401 || response.status === 403) {
    setToken(null);
    getElement("error").textContent = `The sign-in failed: ${result.message}`;
  }
  if (!response.ok) throw new (response.status < 500 ? Refusal : Error)(result.message);
  return result;
}

/**
 * Passes the response for `path` to `render`, or shows its error in the element `errorId`.
 * @param {string} path @param {string} errorId @param {(result: any) => void} render
 * @param {() => boolean} isCurrent whether the view still shows `path`
 */
async function loadView(path, errorId, render, isCurrent = () => true) {
  const { signal } = tokenScope;
  const [outcome] = await Promise.allSettled([callApi(path)]);
  if (signal.aborted || !isCurrent()) return;
  const isFailed = outcome.status === "rejected";
  getElement(errorId).textContent = isFailed ? `The request failed: ${outcome.reason.message}` : "";
  render(isFailed ? undefined : outcome.value);
}

function loadOverview() {
  return loadView("overview", "error", (overview) => {
    renderAlternatives(overview ? [] : replicas);
    if (!overview) return;
    [hosts, replicas, overviewTime] = [overview.hosts, overview.replicas, Date.now()];
    const selected = findSelectedHost();
    if (unconfirmedHost && unconfirmedHost.generation !== selected?.generation) clearHostError();
    renderOverview(overview);
    renderHosts(hosts, selected);
    renderAge(0);
  });
}

async function loadHistory() {
  const id = sessionId;
  if (id === undefined) return;
  await loadView(
    `sessions/${encodeURIComponent(id)}/history`,
    "history-error",
    (history) => renderHistory(history?.events ?? [], history?.is_truncated),
    () => id === sessionId,
  );
}

/**
 * Calls `load` in every interval in which the page is visible.
 * @param {() => Promise<void>} load @param {number} intervalPerHostMs
 */
async function pollView(load, intervalPerHostMs = 0) {
  for (;;) {
    if (sessionStorage.getItem(TOKEN_KEY) && !document.hidden) await load();
    const intervalMs = Math.max(REFRESH_INTERVAL_MS, hosts.length * intervalPerHostMs);
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}

function clearHostError() {
  unconfirmedHost = undefined;
  getElement("host-error").textContent = "";
}

/** @param {string | undefined} id */
function selectHost(id) {
  if (id !== selectedHostId) clearHostError();
  selectedHostId = id;
  renderHosts(hosts, findSelectedHost());
}

/** @param {string} operation `drain` or `undrain` */
async function changeSelectedHost(operation) {
  const host = findSelectedHost();
  if (!host || !confirm(`${getElement(operation).textContent} ${host.id}?`)) return;
  clearHostError();
  try {
    await callApi(`hosts/${host.id}/${operation}`, { generation: host.generation });
  } catch (error) {
    if (host.id !== selectedHostId) return;
    unconfirmedHost = error instanceof Refusal ? undefined : host;
    const outcome = unconfirmedHost ? "is unconfirmed, and may still be applied" : "was refused";
    getElement("host-error").textContent =
      `The ${operation} of ${host.id} ${outcome}: ${/** @type {Error} */ (error).message}`;
  }
  await loadOverview();
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = readInput("token");
  /** @type {HTMLFormElement} */ (event.target).reset();
  if (/^[ -~]+$/.test(token)) {
    setToken(token);
    void loadOverview();
  } else {
    getElement("error").textContent = "The sign-in failed: a token has only ASCII characters";
  }
});
getElement("sign-out").addEventListener("click", () => setToken(null));
getElement("hosts").addEventListener("click", (event) => {
  selectHost(/** @type {HTMLElement} */ (event.target).dataset.host ?? selectedHostId);
});
getElement("host-search").addEventListener("input", () => {
  const matches = findMatchingHosts(hosts);
  selectHost(matches.length === 1 ? matches[0].id : undefined);
});
for (const operation of ["drain", "undrain"]) {
  getElement(operation).addEventListener("click", () => changeSelectedHost(operation));
}
getElement("history-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const id = readInput("session-id");
  // A browser removes these path segments, so the server cannot refuse them.
  sessionId = ["", ".", ".."].includes(id) ? undefined : id;
  getElement("history-error").textContent = sessionId ? "" : `"${id}" is an invalid session id`;
  renderHistory([]);
  void loadHistory();
});

getElement("session-id").addEventListener("input", () => {
  sessionId = undefined;
  getElement("history-error").textContent = "";
  renderHistory([]);
});

setToken(sessionStorage.getItem(TOKEN_KEY));
setInterval(() => renderAge(Date.now() - (overviewTime ?? Date.now())), AGE_INTERVAL_MS);
void pollView(loadOverview);
void pollView(() => loadView("uploads", "uploads-error", renderUploads));
void pollView(
  () => loadView("activity", "saves-error", renderActivity),
  ACTIVITY_INTERVAL_PER_HOST_MS,
);
void pollView(() => loadView("tenants", "tenants-error", renderTenants));
void pollView(() => loadView("cell", "cells-error", renderCells));
void pollView(loadHistory);
