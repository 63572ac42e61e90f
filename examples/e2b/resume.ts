// Lets a sandbox be evicted, destroys its host, and finds the same processes on another host.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";

import { type CommandHandle, Sandbox } from "e2b";

// It only ends a run that hangs.
const TIMEOUT_MS = 900_000;
const SANDBOX_OPTIONS = { timeoutMs: 3_600_000, requestTimeoutMs: TIMEOUT_MS };

function checkEqual(description: string, actual: string, expected: string): void {
  assert.equal(actual, expected);
  console.log(`same ${description}: ${actual}`);
}

function runClusterScript(...parameters: string[]): string {
  return execFileSync("python3", ["cluster.py", ...parameters], { encoding: "utf8" }).trim();
}

async function waitUntil(description: string, condition: () => boolean | Promise<boolean>) {
  const deadline = performance.now() + TIMEOUT_MS;
  while (!(await condition())) {
    assert(performance.now() < deadline, `timed out waiting until ${description}`);
    await setTimeout(100);
  }
}

async function runCommand(sandbox: Sandbox, command: string): Promise<string> {
  const result = await sandbox.commands.run(command, { cwd: "project", timeoutMs: TIMEOUT_MS });
  return result.stdout.trim();
}

/** Reads one line of stdout and disconnects, because an open stream prevents eviction. */
async function readLine(handle: CommandHandle): Promise<string> {
  await waitUntil("the command prints a line", () => {
    assert.equal(handle.exitCode, undefined, `the command ended early: ${handle.stderr}`);
    return handle.stdout.endsWith("\n");
  });
  await handle.disconnect();
  return handle.stdout.trim();
}

function startScript(sandbox: Sandbox, name: string): Promise<CommandHandle> {
  const options = { cwd: "project", stdin: true, timeoutMs: 0 };
  return sandbox.commands.run(`exec python3 ${name}`, { ...options, background: true });
}

async function addNumber(sandbox: Sandbox, pid: number, number: number): Promise<string> {
  const handle = await sandbox.commands.connect(pid, { timeoutMs: TIMEOUT_MS });
  await sandbox.commands.sendStdin(pid, `${number}\n`);
  return readLine(handle);
}

async function fetchPage(sandbox: Sandbox): Promise<string> {
  const headers = {
    "E2b-Sandbox-Id": sandbox.sandboxId,
    "E2b-Sandbox-Port": "8000",
    "E2b-Traffic-Access-Token": sandbox.trafficAccessToken ?? "",
  };
  const response = await fetch(`${process.env.E2B_SANDBOX_URL}/index.html`, { headers });
  const text = await response.text();
  assert(response.ok, text);
  return `${text} from pid ${response.headers.get("Server-Pid")}`;
}

async function describeFiles(sandbox: Sandbox): Promise<string> {
  const command = "git rev-parse HEAD && git status --short && cat * | sha256sum";
  return (await runCommand(sandbox, command)).replaceAll("\n", " ");
}

let sandbox = await Sandbox.create(SANDBOX_OPTIONS);
const { sandboxId } = sandbox;
const hostId = runClusterScript("get-host", sandboxId);
console.log(`created ${sandboxId} on ${hostId}`);
const paths = ["project/counter.py", "project/server.py"];
await sandbox.files.write(paths.map((path) => ({ path, data: readFileSync(path, "utf8") })));
await sandbox.files.write("project/index.html", "hello");
await runCommand(sandbox, "git init -q && git add . && git -c user.name=a -c user.email=a commit -m a");
const counter = await startScript(sandbox, "counter.py");
await counter.disconnect();
await readLine(await startScript(sandbox, "server.py"));
const state = await addNumber(sandbox, counter.pid, 40);
const [files, page] = [await describeFiles(sandbox), await fetchPage(sandbox)];

await sandbox.setTimeout(1000);
await waitUntil("it is evicted", async () => (await sandbox.getInfo()).state === "paused");
runClusterScript("destroy-host", hostId);
console.log(`evicted; killed ${hostId} and erased its directory`);

sandbox = await Sandbox.connect(sandboxId, SANDBOX_OPTIONS);
console.log(`resumed on ${runClusterScript("get-host", sandboxId)}`);
checkEqual("process", await addNumber(sandbox, counter.pid, 2), state.replace("total=40", "total=42"));
checkEqual("files", await describeFiles(sandbox), files);
checkEqual("server", await fetchPage(sandbox), page);
await sandbox.kill();
