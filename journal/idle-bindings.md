# A request on a binding whose host is off

## Problem

A client keeps its binding while the user pauses. If a drain evicts the session meanwhile and the host is switched off, the next request waits 2.5 s for the connect timeout. On a pooled
connection it waits longer, and its outcome is unknown. That was the slowest 1% of `hosts-return-empty`.

## Options

| Option | Result |
|---|---|
| A shorter connect timeout | Fails on slow links, and does not cover pooled connections. Not built. |
| Send the request, and repeat it elsewhere once the session is seen to have left | The host may have applied it before its eviction, so only a request without effects can be repeated (R7). Not built. |
| Resume before each request after a pause | A running VM would then depend on the coordinators. Not built. |
| **After 15 s without a response, probe the binding first, and read the session if the host is silent for 25 ms** | Cold p99 of the reduced scenario, seed 0: 0.48 s instead of 2.72 s. With early pins too, 0.30 s on seeds 0 to 2. |

The probe costs a running VM's first request after a pause one round trip to its host. An evicted session pays nothing, because the refusal of the probe replaces that of the request.
A host that is off within 15 s of the last response still costs the timeout.
