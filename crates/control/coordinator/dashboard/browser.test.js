// Drives the dashboard of a `sandplane dev` cluster in Chromium. `.ci/dashboard` sets the two
// environment variables.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { chromium } from "playwright-core";

const { SANDPLANE_PROGRAM: program = "sandplane", CHROMIUM_PROGRAM: executablePath } = process.env;
const TIMEOUT_MS = 180_000;

/** Starts a cluster with the session `s1`, and opens its first replica's page. @param {import("node:test").TestContext} context */
async function openDashboard(context) {
  const directory = mkdtempSync(join(tmpdir(), "dashboard-"));
  const options = { env: { SANDPLANE_CLUSTER: directory } };
  const runCli = (/** @type {string} */ command, input = Buffer.alloc(0)) =>
    execFileSync(program, command.split(" "), { ...options, input });
  const browser = await chromium.launch({ executablePath });
  const dev = spawn(
    program,
    ["dev", "--data-dir", directory, "--port", "0", "--hosts", "2", "--zones", "2"],
    {
      env: { SANDPLANE_EVICT_ON_DRAIN: "true" },
      stdio: "ignore",
    },
  );
  const exit = once(dev, "exit");
  /** @type {Error[]} */
  const scriptErrors = [];
  context.after(async () => {
    await browser.close();
    dev.kill();
    await exit;
    rmSync(directory, { recursive: true });
    assert.deepEqual(scriptErrors, []);
  });
  const descriptionFile = join(directory, "cluster.json");
  while (!existsSync(descriptionFile) && dev.exitCode === null) await setTimeout(50);
  const cluster = JSON.parse(readFileSync(descriptionFile, "utf8"));
  const { host } = JSON.parse(
    runCli("session create s1 --memory 16MiB --disk 16MiB --json").toString(),
  );
  const page = await browser.newPage();
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => scriptErrors.push(error));
  page.on("dialog", (dialog) => dialog.accept());
  const waitForText = (/** @type {string} */ selector, /** @type {string | RegExp} */ hasText) =>
    page.locator(selector, { hasText }).first().waitFor();
  const submitInput = async (/** @type {string} */ selector, /** @type {string} */ value) => {
    await page.fill(selector, value);
    await page.press(selector, "Enter");
  };
  await page.goto(`${cluster.coordinators[0].url}/dashboard`);
  return { cluster, host, page, runCli, waitForText, submitInput };
}

/** Stops the processes of `nodes` during `steps`. @param {{pid: number}[]} nodes @param {() => Promise<void>} steps */
async function pauseNodes(nodes, steps) {
  nodes.forEach(({ pid }) => process.kill(pid, "SIGSTOP"));
  try {
    await steps();
  } finally {
    nodes.forEach(({ pid }) => process.kill(pid, "SIGCONT"));
  }
}

test("an operator watches a drain and reads a session's history", async (context) => {
  const { cluster, host, page, runCli, waitForText, submitInput } = await openDashboard(context);
  runCli("fleet throttle --upload-bandwidth 10kB");
  runCli("session write s1", randomBytes(8 << 20));

  await submitInput("#token", "wrong-token");
  await waitForText("#error", "failed");
  assert.equal(await page.isVisible("#content"), false);
  await submitInput("#token", cluster.api_token);
  await waitForText("#sessions .active b", /^1$/);
  await waitForText("#replicas", "leader");

  await page.fill("#host-search", "no-such-host");
  await waitForText("#host-matches", "0 of 2");
  await page.fill("#host-search", ` ${host.toUpperCase()}`);
  await waitForText("#host-details", `${host} in zone-`);
  await waitForText("#saves-note", `The oldest write is on ${host}`);
  await page.click("#drain");
  await waitForText("#uploads tr:has(progress)", "s1");
  runCli("fleet throttle --upload-bandwidth unlimited");
  await waitForText("#legend", "1 drained");
  await page.click("#undrain");
  await waitForText("#legend", "2 ready");
  runCli("session resume s1");
  await waitForText("#resumes .count b", /^1$/);
  await waitForText("#sources", /[1-9]\d*%/);
  await waitForText("#uploads-note", "None in flight.");
  runCli("session migrate s1");
  await waitForText("#saves .migrated b", /^1$/);
  runCli("tenant set-quotas default --max-sessions 1");
  await waitForText("#tenants .problem", "1 of 1");

  assert.throws(() => runCli("session evict s1 --epoch 1"));
  await submitInput("#session-id", "s1");
  await waitForText("#history", "drain");
  await waitForText("#history", /:\d\d\.\d{3}.*active after [\d,]+ ms/);
  await waitForText("#history .problem", "rejected: epoch 1");
  assert.equal(await page.textContent("#history-note"), "");
  await page.fill("#session-id", "s");
  assert.doesNotMatch((await page.textContent("#history")) ?? "", /drain/);
  await submitInput("#session-id", "<i>s2</i>");
  await waitForText("#history-error", "<i>s2</i>");
  for (const id of [".", ".."]) {
    await submitInput("#session-id", id);
    await waitForText("#history-error", `"${id}" is an invalid session id`);
  }

  await submitInput("#session-id", "s1");
  await waitForText("#history", "drain");
  runCli("session delete s1");
  await waitForText("#history", "delete");
  await waitForText("#sessions .deleted b", /^1$/);
  assert.equal(await page.textContent("#sessions .dead b"), "0");

  assert.equal(await page.isVisible("#cell-section"), false);
  runCli(`cell add ${cluster.coordinators.map((/** @type {{url: string}} */ { url }) => url)}`);
  await waitForText("#cell-name", "cell 1 of 1");
  await waitForText("#cells", "this cell");

  await page.click("#sign-out");
  await submitInput("#token", "\u201cwrong-token\u201d");
  await waitForText("#error", "ASCII");
  assert.equal(await page.isVisible("#sign-in"), true);
  assert.doesNotMatch((await page.textContent("#content")) ?? "", /\d+ ready|host-|delete/);
});

test("the page shows each outage", async (context) => {
  const { cluster, host, page, runCli, waitForText, submitInput } = await openDashboard(context);
  await submitInput("#token", cluster.api_token);
  await waitForText("#resumes-note", "incomplete");

  runCli("session write s1", randomBytes(4096));
  await pauseNodes([cluster.store], async () => {
    runCli("session evict s1");
    await waitForText("#problems", "store_unreachable");
    await waitForText("#replicas .problem", "cannot use the store");
    await page.locator(`#hosts .unhealthy[data-host="${host}"]`).waitFor();
    assert.throws(() => runCli("fleet status"), /the object store is unreachable/);
  });
  await waitForText("#sessions .idle b", /^1$/);

  await page.click(`[data-host="${host}"]`);
  const agents = cluster.hosts.filter((/** @type {{id: string}} */ { id }) => id === host);
  await pauseNodes(agents, async () => {
    await waitForText("#host-details", /(suspect|expired), no heartbeat/);
    await page.click("#drain");
    await waitForText("#host-details", "drain pending");
  });

  await pauseNodes(cluster.coordinators.slice(0, 1), () => waitForText("#age", /\d+ s old/));
  await page.locator("#content:not(.stale)").waitFor();

  await page.route("**/v1/overview", (route) => route.abort());
  await waitForText("#error", "no answer from");
  await waitForText("#alternatives a", cluster.coordinators[1].url);
  await page.unrouteAll();

  await pauseNodes(cluster.coordinators.slice(1), async () => {
    await waitForText("#problems", "no quorum");
    await page.click("#undrain");
    await waitForText("#host-error", "may still be applied");
    await page.click(`#hosts button:not([data-host="${host}"])`);
    assert.equal(await page.textContent("#host-error"), "");
  });
});

test("the page shows dead hosts, and the sessions that need a rollback", async (context) => {
  const { cluster, host, page, runCli, waitForText, submitInput } = await openDashboard(context);
  await submitInput("#token", cluster.api_token);
  await waitForText("#sessions .rollback b", /^0$/);
  runCli("session checkpoint s1");
  const { hosts } = JSON.parse(runCli("fleet hosts --json").toString());
  const { incarnation } = hosts.find((/** @type {{id: string}} */ { id }) => id === host);

  await pauseNodes(cluster.hosts, async () => {
    await waitForText("#problems .error", "no host sends heartbeats");
    await waitForText("#problems .error", "any host of zone zone-2");
    await waitForText("#zones .problem", "zone-2");
    runCli(`fleet confirm-lost ${host} --incarnation ${incarnation}`);
    await waitForText("#sessions .rollback b", /^1$/);
    await waitForText("#problems .warning", "need a rollback");
    await waitForText("#problems .error", "no heartbeat from 2 hosts (host-1, host-2)");
    assert.throws(() => runCli("fleet status"), /need a rollback.*no heartbeat from 2 hosts/s);
  });
  await page.locator("#problems").waitFor({ state: "hidden" });
  runCli("fleet status");
});

test("the page shows a fleet without a ready host, and the limits of its figures", async (context) => {
  const { cluster, page, runCli, waitForText, submitInput } = await openDashboard(context);
  await submitInput("#token", cluster.api_token);
  for (const { id } of cluster.hosts) runCli(`fleet drain ${id}`);
  await waitForText("#problems .error", "every live host is draining or drained");
  assert.throws(() => runCli("fleet status"), /no session can start or resume/);

  /** Adds `fields` to each response for `pattern`. @param {string} pattern @param {object} fields */
  const addFields = (pattern, fields) =>
    page.route(pattern, async (route) => {
      const json = await (await route.fetch()).json();
      await route.fulfill({ json: { ...json, ...fields } });
    });
  await addFields("**/history", { is_truncated: true });
  await submitInput("#session-id", "s1");
  await waitForText("#history-note", "no longer retained");
  await addFields("**/v1/overview", { are_counts_unknown: true });
  await waitForText("#sessions .active b", "unknown");
  assert.equal(await page.isVisible("#host-section"), false);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});
