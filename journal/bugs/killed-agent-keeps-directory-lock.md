# A killed agent's child keeps the lock of the data directory

Found by a model that wrote none of the code, testing the core under process faults.

**How it showed.** A VM's process was paused between its fork and its exec, and its agent was killed. The next agent exited with
"cannot lock directory". Without the pause, 100 kills during creates did not show it. The documented unit starts the agent again.

**Cause.** The lock belongs to the open directory, of which the child has a descriptor until its exec. `DirectoryLock` unlocks
when it is dropped, which SIGKILL skips, and `lock_directory` tries only once.

**Fix.** The agent retries the locks of its data and cache directories for 3 s each.

**Rejected.** A lock that the child does not inherit: the next agent's scan could miss that VM. So the agent still exits if the child is delayed for longer.

**Cost.** A second agent on the same directory exits 3 s later.

**Tests.** `locked_directory_opens_only_after_its_release`; the case `core/killed_agent_keeps_directory_lock`.
