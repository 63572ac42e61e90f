# Consent to rollbacks in advance

## Problem

With default timeouts, a resume returned a dead host's binding for 124 s. Each session then needed a native call that no E2B SDK can make, and
openai-agents continued in a new, empty sandbox. A session that was never saved was dead.

## Who starts the rollback

Only the last option was built.

| Option | Result |
|---|---|
| The leader, when the lease expires | Gives up VMs that no one is waiting for, whose host may still return, and starts a zone's restores at once. |
| Any resume, in `apply` | The late duplicate of a resume that succeeded before the loss would accept it. That is the planted bug `r38_policy_ignores_epoch`. |
| The client reads the session after a 409, and sends `allow_rollback` | A concurrent change to `manual` would not stop it, and each refusal of a manual session costs a read. |
| The 409 has the epoch in a header, which the call sends back | Chosen. It is the exchange that fences evictions, and `apply` checks the policy. |

A request without the fencing headers has never been protected from its duplicates, so the replica reads the epoch for it. That keeps `curl` and the guest proxy at one call.

## A session that was never saved

Only the policy restarts it. Letting `allow_rollback` do so would turn a documented refusal into an empty sandbox for programs that accept every rollback, and `vm_exited` would no longer be
final for anyone. The owner of a manual session can set the policy after the loss.

The E2B adapter applies `envs` inside the guest, so a restart would silently drop them. Storing them in the session would put secrets in the log. The create takes a checkpoint instead.

## A silent host

| Option | Result |
|---|---|
| 503 for a suspect host | Not built. In a partition of the heartbeats alone, every resume of a working VM would fail. |
| The replica probes the guest first | Not built. A replica that is cut off from the host learns nothing, and each such resume waits for the probe's timeout. |
| 200 with `is_host_silent` | Chosen |

The first run of a handle against a dead host served again 15 s after the lease, against a target of 5 s. Its request hung on an open connection, and its watch only noticed a session that had left the host, which an
`unreachable` one has not. The watch now ends then too, and polls each second while the host is silent. A handle that has failed once probes such a host instead of sending the request.

## Verification

A confirmed loss skips the verification, since the machine's VMs are gone. A lease that is lost by silence does not. See [rollback-verification.md](rollback-verification.md).

## A lost zone

Simulated, at about the reduced size of `zone-loss`, which has 32 hosts: 10 of 30 hosts and one replica lose power, and about 300 sessions roll back. The load's clients send `allow_rollback` themselves, because the
history checker does not model the policy. The target is 180 s from the loss, which leaves 55 s after the lease, and a p99 of 0.5 s for other resumes.

| Variant | Seeds | Restore, p99 | Other cold resumes, p99 | Downloaded |
|---|---|---|---|---|
| No operator, before evictions pinned their packs | 0 | 154 s | 60 s, with 16 misses | 1,451 GB |
| **No operator** | 0 to 2 | 108 to 140 s | 1.3 to 1.4 s | 797 to 869 GB |
| The verification's reads wait for the bulk window | 0 | 462 s | 1.2 s | 1,156 GB |
| The template is not verified | 0 | 71 s | 1.4 s | 759 GB |
| Both | 0 | 123 s | 1.2 s | 768 GB |
| Pinned packs of the template are not verified again | 0 | 140 s | 1.4 s | 869 GB |
| **With `confirm-lost`** | 0 to 2 | 0.25 to 0.28 s | 0.35 to 0.61 s | 564 to 577 GB |

No variant without a confirmation meets the target, so none was kept. The bulk window delays rollbacks far more than it helps others. Skipping the template gives up a guarantee. Skipping pinned packs
left the trace unchanged, so no host had pinned one that a rollback read.

What could meet it, and is not built: activate at once, and let the former VM's host verify before it destroys that VM, if it ever returns. That needs a repair of stored packs from a retired VM's pages.

The load's clients hold a raw binding, so a request that was open at the loss waits for its timeout of 60 s even after a confirmation. A handle from `open_guest` does not.
