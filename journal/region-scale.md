# A region on separate machines

## The question

The goal is a region of 20 million sessions, a million of them running on 6,000 hosts, that serves 5,000 resumes a second while 150,000 sandboxes are evicted. On one
busy 32-core machine a cell with its synthetic hosts and its load resumed and evicted 650 sessions a second, and a router spent 0.65 ms of CPU on each. Ten cells
have 30 replicas of several GiB, so that machine cannot run them.

**Does throughput grow with 1, 2, 5 and 10 cells, and do ten cells of the full size serve that wave, also while a leader and then a whole cell fail?**

The smallest cluster that answers it has four machines for each cell: three replicas with 4 cores, and one with 8 for the cell's 600 synthetic hosts, its store, a
router and a load process. It starts with one cell, and grows only once that has run.

## Method

All runs are single ones of 133ceeaf, with **synthetic hosts**, on virtual machines of several processor types whose links are user-space tunnels with a round trip of 1 to 3 ms.
Each cell has 600 hosts with 250 slots, and a store that takes 70 ms. Each load process sends to its own router, and its sessions hash to all cells. They belong to
ten tenants of uneven sizes for each process, and every response is checked. A range is over the load processes.

## Throughput

Each cell holds 20,000 active and 60,000 idle sessions. `load cycle` has 400 clients for each cell, and `load churn` 32 with batches of 100.

| Cells | Resumes with their evictions, a second | p50 / p99, ms | Creates with their deletes, a second | Create p99; delete p99, s |
|---|---|---|---|---|
| 1 | 2,174 | 121 / 177 | 1,801 | 0.9; 1.7 |
| 2 | 3,042 | 158 / 492 | 2,554 | 1.4; 2.6 |
| 5 | 5,314 | 126 / 1,079 | 5,599 | 1.8; 2.7 |
| 10 | 11,743 | 101 / 2,365 | 12,169 | 4.6; 5.0 |

No request failed. Latencies are those of the worst process, at saturation. Ten cells give 5.4 times one cell's resumes, and 2.2 times those of five.

The falling median beside the rising p99 suggests that the clients of this closed loop gather at the slowest cell, so that N cells give N times the slowest one. In a later sample, hypervisors
withheld 55 and 57% of the CPU time of two of one cell's replicas, and under 10% from most others. The runs do not separate that from the router's cost, which was 0.5 to 0.75 ms of CPU for a resume and its eviction.

## A million running sessions

Ten cells then held 1,000,000 active and 1,200,000 idle sessions on 6,000 hosts. **That is a ninth of the goal's 20 million sessions**: at the measured 13,800 creates a second, the rest would have
taken over 20 minutes of 200 cores. A replica had used at most 1.2 GiB before the wave. Resumes arrive at 5,000 a second, open-loop.

| Run | Resumes | Failed | p50, ms | p99, ms | Maximum, s |
|---|---|---|---|---|---|
| No wave | 100,000 | 0 | 36 to 67 | 387 to 436 | 0.7 |
| 150,000 evictions within 12 s | 150,000 | 0 | 45 to 52 | 409 to 439 | 1.0 |
| One leader is killed | 100,000 | 0 | 35 to 38 | 156 to 166 | 1.6 |
| All replicas of one cell are killed, and restart after 10 s | 150,000 | 0 | 34 to 38 | 23,970 to 24,658 | 30.5 |

The region carries the wave, and **misses the goal of 30 ms at p99** by a factor of 14. The wave itself adds little, and the run with a killed leader had the lowest p99, so the machines' varying speed seems to decide it. One cell on one quiet
machine has a p99 of 13 to 15 ms at the same rate for each cell. Evictions reached `idle` in 0.27 s at p50 and at most 2.4 s.

The dead cell's replica caught up 3.3 s after its restart, but that cell's resumes took up to 30 s; how much of that is its backlog, and how much the clients' backoff, was not traced. The median did not move. The load does not
report by cell, so the run does not show the other cells' p99.

## Overload behind a router

One cell was offered 6,500 resumes a second, three times its capacity, by up to 8,000 connections to one router with 20,000 file descriptors. It served 30,357 with a p99 of 9.2 s, and
gave 429 to only 61. **6,758 requests ended with a closed connection.** See [overload](overload.md).
