# A test of the output log raced with another test's fork

Found by a run of `cargo test` on a loaded machine.

**How it showed.** `output_that_a_killed_agent_had_read_is_kept` got `WouldBlock` where it expected the end of a pipe, once.

**Cause.** Inferred, not reproduced: other tests of that binary start processes, and a child holds a copy of the pipe's write end between
its fork and its exec. The agent itself waits for the pipe after `WouldBlock`.

**Fix.** The test waits for the end with a blocking read, which must return no byte, and then makes the same assertion.
