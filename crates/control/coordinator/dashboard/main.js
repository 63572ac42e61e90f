// Signs in, polls the API and handles the controls.

import { getElement, renderHistory, renderHosts, renderOverview, renderUploads } from "./views.js";

/** @import { Host } from "./api.js" */

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 15000;
const TOKEN_KEY = "sandplane-token";

/** @type {Host[]} */
let hosts = [];
/** @type {string | undefined} */
let selectedHostId;

/** @param {string} id */
function readInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id)).value.trim();
}

function findSelectedHost() {
  return hosts.find((host) => host.id === selectedHostId);
}

/** @param {string | null} token */
function setToken(token) {
  if (token) sessionStorage.setItem(TOKEN_KEY, token);
  else sessionStorage.removeItem(TOKEN_KEY);
  getElement("sign-in").hidden = token !== null;
  getElement("content").hidden = getElement("sign-out").hidden = token === null;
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
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const result = await response.json();
  if (response.status === 401 || response.status === 403) setToken(null);
  if (!response.ok) throw new Error(result.message);
  return result;
}

/** Runs `action`, and shows its error in the element `id`. @param {string} id @param {() => Promise<void>} action */
async function reportErrors(id, action) {
  try {
    await action();
    getElement(id).textContent = "";
  } catch (error) {
    getElement(id).textContent = `The request failed: ${/** @type {Error} */ (error).message}`;
  }
}

async function refreshViews() {
  if (!sessionStorage.getItem(TOKEN_KEY) || document.hidden) return;
  await reportErrors("error", async () => {
    const overview = await callApi("overview");
    hosts = overview.hosts;
    renderOverview(overview);
    renderHosts(hosts, findSelectedHost());
    renderUploads(await callApi("uploads"));
  });
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(readInput("token") || null);
  /** @type {HTMLFormElement} */ (event.target).reset();
  void refreshViews();
});
getElement("sign-out").addEventListener("click", () => setToken(null));
getElement("hosts").addEventListener("click", (event) => {
  selectedHostId = /** @type {HTMLElement} */ (event.target).dataset.host ?? selectedHostId;
  renderHosts(hosts, findSelectedHost());
});
for (const operation of ["drain", "undrain"]) {
  getElement(operation).addEventListener("click", () =>
    reportErrors("host-error", async () => {
      const host = findSelectedHost();
      if (!host || !confirm(`${getElement(operation).textContent} ${host.id}?`)) return;
      await callApi(`hosts/${host.id}/${operation}`, { generation: host.generation });
      await refreshViews();
    }),
  );
}
getElement("history-form").addEventListener("submit", (event) => {
  event.preventDefault();
  void reportErrors("history-error", async () => {
    renderHistory([]);
    renderHistory(
      (await callApi(`sessions/${encodeURIComponent(readInput("session-id"))}/history`)).events,
    );
  });
});

setToken(sessionStorage.getItem(TOKEN_KEY));
for (;;) {
  await refreshViews();
  await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
}
