# A roll returned sessions to a host with a full disk

Found by a model that wrote none of the code, testing backup, restore and rolls.

**How it showed.** `fleet roll` restarted the agent of a `disk_full` host and undrained it. The next resume was activated there,
and its read got no answer in 40 s, while another host was empty.

**Cause.** A registration resets the health. The agent's first check followed 2 s later, and the leader's commit up to 1 s after that.

**Fix.** The agent measures the free space before it registers. The command of the registration carries `disk_full`.

**Rejected.** An immediate first check: the leader commits reports only once a second, which a roll can outrun.

**Cost.** One field in the registration. A disk that stalls delays the registration by 3 s.

**The first fix was incomplete.** It committed the health in a second command. Another such model, testing that fix, had 1 or 2 of 30 resumes
placed on an undrained host between the two (`disk/restarted_full_host_takes_sessions`).

**Tests.** `a_restarted_agent_with_a_full_disk_is_not_healthy_when_it_passes_its_verification`; the case `operator/rolled_full_host_takes_sessions`.
