# Rolling the fleet

**Problem.** A roll of 800 hosts takes hours, so the process that drives it will be interrupted. It
must never run the operator's command on a host that has VMs, and must not undo another client's drain.

| Option | Verdict |
|---|---|
| A roll object in the replicated state | Survives the operator's machine, but the command must run there anyway. It adds a stored format and commands to the part that carries the safety argument. Not built. |
| No state: infer progress from the hosts | `ready` does not say whether a host was rolled, and `drained` does not say by whom. |
| A local file with one step per host | Chosen |

The file records the generation that the drain will have *before* the drain is sent. After an
interruption the host has either that generation or the one before it, and both cases continue. Any
other generation means that another client intervened, and the roll stops. A command that was
interrupted runs again, so it has to be repeatable.

The batch is a sliding window, so one slow upload does not hold the other slots. A host has returned
once its incarnation has risen and it is `drained`, which needs heartbeats. Waiting for heartbeats alone
would undrain a host whose `reboot` has returned but not yet begun.
