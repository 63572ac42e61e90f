# A rebooted host's sessions stay active until their lease expires

**How it showed.** With default timeouts, a host was `ready` 35 s after a reboot, but its sessions stayed `active` for 122 s, and their resumes
got 503. The guarantees said that such a host reports its ended VMs at once.

**Cause.** `may_run_elsewhere` withholds an exit that only a changed boot id shows. A clone of a running machine's disk reads the same.

| Evidence considered, none built | Why it does not exclude a running original |
|---|---|
| The previous agent's streams are closed and it sends no heartbeat | So does an original behind a partition, which serves until its lease ends (R9) |
| The new agent answers at the same URL | An address can move to a clone while the original keeps its open connections |
| The same `machine-id` | It is on the cloned disk |
| The same firmware UUID | Some hypervisors copy it, and some boards share one. Only root can read it. |
| A record written at shutdown | A crash writes none, and an orderly shutdown already saves its VMs |

**Result.** The wait stays, because two VMs that answer for one session break P3. The guarantees now state it. An operator who knows that the
machine rebooted ends it with `fleet confirm-lost`.

**Test.** The case `core/rebooted_host_waits_for_lease` asserts the wait and its end.
