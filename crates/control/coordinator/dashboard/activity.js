// Renders what the hosts have done recently, and what the tenants use.

import {
  createRow,
  formatBytes,
  formatCount,
  getElement,
  renderCards,
  renderProblems,
  renderTable,
} from "./elements.js";

/** @import { Activity, Tenant } from "./api.js" */

const MAX_TENANT_ROWS = 10;
const RESOURCES = ["sessions", "running_sessions", "memory_bytes", "snapshots"];

/** @param {Activity | undefined} activity */
export function renderActivity(activity) {
  renderProblems("host-problems", activity?.problems ?? []);
  if (!activity) {
    return ["sources", "saves", "saves-note"].forEach((id) => getElement(id).replaceChildren());
  }
  const { cache, peer, store, migration_count } = activity.recent;
  const totalBytes = cache.bytes + peer.bytes + store.bytes;
  const sources = Object.entries({ "own cache": cache, "a peer": peer, "the store": store });
  const rows = sources.map(([name, { bytes, fault_count, fault_wait_micros }]) =>
    createRow([
      name,
      formatBytes(bytes),
      totalBytes ? `${Math.round((100 * bytes) / totalBytes)}%` : "–",
      formatCount(fault_count),
      fault_count ? `${(fault_wait_micros / fault_count / 1000).toFixed(1)} ms` : "–",
    ]),
  );
  renderTable("sources", ["Source", "Read", "Share", "Page faults", "Mean wait"], rows);
  const { unsaved_age_host: host, unsaved_age_seconds, omitted_host_count } = activity;
  renderCards("saves", [
    ["oldest unsaved write", host ? `${formatCount(Math.round(unsaved_age_seconds))} s` : "–"],
    ["overdue VMs", formatCount(activity.overdue_count)],
    ["migrating", formatCount(activity.migrating_count)],
    ["migrated in 5 minutes", formatCount(migration_count)],
  ]);
  getElement("saves-note").textContent =
    (host ? `The oldest write is on ${host}. ` : "") +
    (omitted_host_count
      ? `Hosts that did not answer, and are omitted: ${omitted_host_count}.`
      : "");
}

/** Returns the highest share of a quota that is used. @param {Tenant} tenant */
function computeQuotaShare({ usage, quotas }) {
  return Math.max(0, ...RESOURCES.map((name) => (quotas[name] ? usage[name] / quotas[name] : 0)));
}

/** @param {{ tenants: Tenant[] } | undefined} list */
export function renderTenants(list) {
  if (!list) return ["tenants", "tenants-note"].forEach((id) => getElement(id).replaceChildren());
  const tenants = list.tenants.sort(
    (left, right) =>
      computeQuotaShare(right) - computeQuotaShare(left) ||
      right.usage.sessions - left.usage.sessions,
  );
  const rows = tenants.slice(0, MAX_TENANT_ROWS).map((tenant) => {
    const cells = RESOURCES.map((name) => {
      const format = name === "memory_bytes" ? formatBytes : formatCount;
      const quota = tenant.quotas[name];
      return format(tenant.usage[name]) + (quota === null ? "" : ` of ${format(quota)}`);
    });
    return createRow([tenant.name, ...cells], computeQuotaShare(tenant) >= 1);
  });
  renderTable("tenants", ["Tenant", "Sessions", "Running", "Memory", "Snapshots"], rows);
  getElement("tenants-note").textContent =
    rows.length < tenants.length
      ? `The ${rows.length} of ${tenants.length} that are nearest to a quota.`
      : "";
}
