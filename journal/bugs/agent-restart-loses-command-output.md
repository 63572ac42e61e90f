# A restart of the guest agent removed 32 KiB from a command's output

**Found by:** A model that wrote none of the code, testing both SDKs on real guests.

**Symptom:** In 4 of 21 restarts during output, `commands.connect` returned exit code 0 and no notice, with one chunk missing.

**Cause:** The agent read the pipe into its own memory and then wrote the log. A kill in between lost the chunk.

**Fix:** The agent stages an entry beyond the log's end, and `splice`s the pipe into it, so each byte is in the pipe or in the file.
The next agent commits whatever the file's size shows. A terminal is no pipe, so its output still passes through memory; a staged entry of a
terminal makes the next agent insert a notice that output can be missing. A notice alone for both kinds was simpler, but loses data
that can be kept.

**Cost:** One more small write for each chunk.

**Test:** `output_that_a_killed_agent_had_read_is_kept`, and the case `e2b/agent_restart_loses_command_output`.
