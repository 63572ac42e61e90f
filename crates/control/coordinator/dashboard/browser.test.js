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

test("an operator watches a drain and reads a session's history", async () => {
  const directory = mkdtempSync(join(tmpdir(), "dashboard-"));
  const options = { env: { SANDPLANE_CLUSTER: directory } };
  const runCli = (/** @type {string} */ command, input = Buffer.alloc(0)) =>
    execFileSync(program, command.split(" "), { ...options, input });
  const browser = await chromium.launch({ executablePath });
  const dev = spawn(program, ["dev", "--data-dir", directory, "--port", "0", "--hosts", "2"], {
    env: {},
  });
  const exit = once(dev, "exit");
  try {
    const descriptionFile = join(directory, "cluster.json");
    while (!existsSync(descriptionFile) && dev.exitCode === null) await setTimeout(50);
    const cluster = JSON.parse(readFileSync(descriptionFile, "utf8"));
    const { host } = JSON.parse(
      runCli("session create s1 --memory 16MiB --disk 16MiB --json").toString(),
    );
    runCli("fleet throttle --upload-bandwidth 10kB");
    runCli("session write s1", randomBytes(8 << 20));

    const page = await browser.newPage();
    page.setDefaultTimeout(TIMEOUT_MS);
    /** @type {Error[]} */
    const scriptErrors = [];
    page.on("pageerror", (error) => scriptErrors.push(error));
    page.on("dialog", (dialog) => dialog.accept());
    const waitForText = (/** @type {string} */ selector, /** @type {string | RegExp} */ hasText) =>
      page.locator(selector, { hasText }).first().waitFor();
    const submitInput = async (/** @type {string} */ selector, /** @type {string} */ value) => {
      await page.fill(selector, value);
      await page.press(selector, "Enter");
    };

    await page.goto(`${cluster.coordinators[0].url}/dashboard`);
    await submitInput("#token", "wrong-token");
    await waitForText("#error", "failed");
    assert.equal(await page.isVisible("#content"), false);
    await submitInput("#token", cluster.api_token);
    await waitForText("#sessions .active b", /^1$/);
    await waitForText("#replicas", "leader");

    await page.click(`[data-host="${host}"]`);
    await page.click("#drain");
    await waitForText("#uploads tr:has(progress)", "s1");
    runCli("fleet throttle --upload-bandwidth unlimited");
    await waitForText("#legend", "1 drained");
    await page.click("#undrain");
    await waitForText("#legend", "2 ready");
    runCli("session resume s1");
    await waitForText("#resumes .count b", /^1$/);

    assert.throws(() => runCli("session evict s1 --epoch 1"));
    await submitInput("#session-id", "s1");
    await waitForText("#history", "drain");
    await waitForText("#history .problem", "rejected: epoch 1");
    await submitInput("#session-id", "<i>s2</i>");
    await waitForText("#history-error", "<i>s2</i>");
    assert.deepEqual(scriptErrors, []);
  } finally {
    await browser.close();
    dev.kill();
    await exit;
    rmSync(directory, { recursive: true });
  }
});
