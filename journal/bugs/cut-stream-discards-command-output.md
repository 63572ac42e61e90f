# A cut stream discards a command's output, with exit code 0

**Found by:** A model that wrote none of the code, which drained a host while a client read 2 MB/s.

**Symptom:** `session exec` and the SDK lost up to 25 of 31 MB, and reported success. A restart of the host's agent did the
same, as did a reader so slow that the host closed its connection.

**Cause:** The cut dropped the stream's cursor, so the command ran freely and only its last 1 MiB was kept. The reader
continued only after it had emptied its buffers, and passed the notice of the gap on as output.

**Fix:** [Readers acknowledge output](../acknowledged-output.md), and the guest agent holds the rest across a cut. A
continuation that still meets a gap, as with an earlier template, ends with `data_loss`, and `exec` exits with 3.
`exec` also repeats its continuation for 20 s, on the session's latest host.

**Cost:** One guest request for each 256 KiB of output, and at most 1 MiB in transit. After a reader's crash, a command
with more output than that waits 30 s once.

**Test:** `readers.rs` of the guest agent, and the cases `agent/migration_discards_command_output`,
`agent/slow_reader_loses_command_output` and `agent/host_shutdown_fails_exec_with_slow_reader`.
