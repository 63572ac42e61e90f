# An outage of the only adapter deletes its sandboxes

Open. Found by a model that compared each kind of use with each step of an expiry.

**How it showed.** The only E2B adapter was stopped for 16 s. A sandbox with `on_timeout=kill` and a timeout of 8 s was deleted, although its client kept sending requests (R42). By reading, an outage of the only router has the same effect on a client that needs it.

**Cause.** Adapters and routers are stateless clients. To the cluster, their outage looks exactly like their users' silence.

**Options.** None was built.

| Option | Obstacle |
|---|---|
| The adapter postpones the expiry when it returns | The deletion comes first |
| The leader probes the adapters | It does not know their URLs, so that needs a new option, which is off by default |
| Adapters send heartbeats, and a session that an adapter has created expires only after a whole timeout without a gap in them | This would close it. It needs a new request that routers pass to each cell, evidence that the replicas share, and a rule for which keys may give that evidence. A load balancer in front of the adapters would stay invisible. |

Several adapters behind a load balancer make the outage unlikely, and `on_timeout=pause` without a retention makes it harmless.

**Test.** The case `e2b/paused_adapter_deletes_sandbox`, an expected failure.
