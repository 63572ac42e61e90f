// Renders the hosts and their zones.

import { createElement, createRow, formatCount, getElement, renderTable } from "./elements.js";

/** @import { Host } from "./api.js" */

const HOST_STATES = ["ready", "draining", "drained", "suspect", "expired", "lost"];
/** The states of hosts that send heartbeats. The health of the others is outdated. */
const LIVE_STATES = ["ready", "draining", "drained"];
/** More hosts than this are drawn without their names. */
const MAX_LABEL_COUNT = 48;
const compareNames = new Intl.Collator("en", { numeric: true }).compare;

/** @param {Host} host */
function isLive({ state }) {
  return LIVE_STATES.includes(state);
}

/** @param {Host} host */
function isUnhealthy(host) {
  return isLive(host) && host.health !== "healthy";
}

/** @param {Host} host */
function describeHost(host) {
  const { id, zone, state, is_draining, faults, vm_count, incarnation } = host;
  const silence = is_draining ? "no heartbeat, drain pending" : "no heartbeat";
  const condition = isLive(host) ? faults.join(", ") || "healthy" : silence;
  const name = zone ? `${id} in ${zone}` : id;
  return `${name}: ${state}, ${condition}, ${vm_count} VMs, incarnation ${incarnation}`;
}

/**
 * Returns the hosts that match the search box, in order of zone and name. An exact name matches alone.
 * @param {Host[]} hosts
 */
export function findMatchingHosts(hosts) {
  const text = /** @type {HTMLInputElement} */ (getElement("host-search")).value
    .trim()
    .toLowerCase();
  const exactMatches = hosts.filter((host) => host.id.toLowerCase() === text);
  if (exactMatches.length) return exactMatches;
  const listTerms = (/** @type {Host} */ host) => [
    host.id,
    host.zone ?? "",
    host.state,
    ...(isUnhealthy(host) ? ["unhealthy", ...host.faults] : []),
  ];
  return hosts
    .filter((host) => listTerms(host).some((term) => term.toLowerCase().includes(text)))
    .sort(
      (left, right) =>
        compareNames(left.zone ?? "", right.zone ?? "") || compareNames(left.id, right.id),
    );
}

/**
 * Updates the squares in place, which keeps the keyboard focus.
 * @param {Host[]} hosts @param {Host | undefined} selected
 */
export function renderHosts(hosts, selected) {
  const map = getElement("hosts");
  const squares = /** @type {HTMLElement[]} */ ([...map.children]);
  const maxVmCount = hosts.reduce((maximum, host) => Math.max(maximum, host.vm_count), 1);
  const matches = findMatchingHosts(hosts);
  const hasLabels = map.classList.toggle("labelled", matches.length <= MAX_LABEL_COUNT);
  matches.forEach((host, index) => {
    const square = squares[index] ?? map.appendChild(createElement("button", []));
    square.className = isUnhealthy(host) ? "unhealthy" : host.state;
    square.title = describeHost(host);
    square.textContent = hasLabels ? host.id : "";
    square.dataset.host = host.id;
    square.ariaPressed = `${host === selected}`;
    square.style.setProperty("--fill", `${(100 * host.vm_count) / maxVmCount}%`);
  });
  squares.slice(matches.length).forEach((square) => square.remove());
  const countHosts = (/** @type {string} */ state) =>
    hosts.filter((host) => host.state === state).length;
  getElement("legend").replaceChildren(
    ...HOST_STATES.map((state) => createElement("span", [`${countHosts(state)} ${state}`], state)),
    createElement("span", [`${hosts.filter(isUnhealthy).length} live but unhealthy`], "unhealthy"),
  );
  getElement("host-matches").textContent =
    matches.length < hosts.length ? `${matches.length} of ${hosts.length} hosts match.` : "";
  getElement("host-details").textContent = selected
    ? describeHost(selected)
    : "Select a host. Its box fills with its VM count.";
  getElement("drain").hidden = !selected || selected.is_draining;
  getElement("undrain").hidden = !selected?.is_draining;
}

/** @param {Host[]} hosts */
export function renderZones(hosts) {
  const zones = [...new Set(hosts.map((host) => host.zone))];
  getElement("zone-section").hidden = !zones.some(Boolean);
  const rows = zones
    .sort((left, right) => compareNames(left ?? "", right ?? ""))
    .map((zone) => {
      const members = hosts.filter((host) => host.zone === zone);
      const silentCount = members.filter((host) => !isLive(host)).length;
      const counts = [
        members.length,
        members.filter((host) => host.state === "ready").length,
        silentCount,
        members.reduce((sum, host) => sum + host.vm_count, 0),
      ];
      return createRow(
        [zone ?? "(none)", ...counts.map(formatCount)],
        silentCount === members.length,
      );
    });
  renderTable("zones", ["Zone", "Hosts", "Ready", "Silent", "VMs"], rows);
}
