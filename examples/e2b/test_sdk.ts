// Tests the calls that the JavaScript SDK encodes differently. `run --test` provides the cluster.

import assert from "node:assert/strict";

import { Sandbox } from "e2b";

const OPTIONS = { timeoutMs: 3_600_000, requestTimeoutMs: 900_000 };

await assert.rejects(Sandbox.create({ ...OPTIONS, metadata: { "e2b.a": "b" } }), /reserved/);

const sandbox = await Sandbox.create(OPTIONS);
const createEntries = (names: string[]) => names.map((name) => ({ path: `d/${name}`, data: name }));
const listNames = async () => (await sandbox.files.list("d")).map((entry) => entry.name).sort();
const exactNames = ["50%25 é", "a\tb", "a\\b"];
const ambiguousNames = ['a"b', "a\\\\b", "a\\", "a\nb", "a\rb", "a%22b", "a\x01b"];

await sandbox.files.write(createEntries(exactNames));
for (const name of ambiguousNames) {
  await assert.rejects(sandbox.files.write(createEntries([name])), /useOctetStream/);
}
assert.deepEqual(await listNames(), exactNames);
await sandbox.files.write(createEntries(ambiguousNames), { useOctetStream: true });
assert.deepEqual(await listNames(), [...exactNames, ...ambiguousNames].sort());
await sandbox.kill();
