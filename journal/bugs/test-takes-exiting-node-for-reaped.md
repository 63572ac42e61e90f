# A test restarted a node before the killed one had closed its port

Found by repeating the tests on a loaded machine: `nodes_restart_from_their_argv_on_an_erased_directory` failed in 4 of 200 runs.

**Cause.** The test compared `/proc/PID/cmdline` with the node's arguments. The standard library reads 32 bytes first. If the process
released its memory before the second read, the text was neither empty nor equal, and the test took it for another process.

**Wrong guess.** A child between `fork` and `exec` holding the listening socket. The agent had no VM at that time.

**Fix.** Any prefix of the command line counts as the node. That makes the check for leftover processes stricter too.
