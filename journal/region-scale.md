# A region on separate machines

## The question

The goal is a region of 20 million sessions, a million of them running on 6,000 hosts, that serves 5,000 resumes a second while 150,000 sandboxes are evicted. On one
busy 32-core machine a cell with its synthetic hosts and its load resumed and evicted 650 sessions a second, and a router spent 0.65 ms of CPU on each. Ten cells
have 30 replicas of several GiB, so that machine cannot run them.

**Does throughput grow with 1, 2, 5 and 10 cells, and do ten cells of the full size serve that wave, also while a leader and then a whole cell fail?**

The smallest cluster that answers it has four machines for each cell: three replicas with 4 cores, and one with 8 for the cell's 600 synthetic hosts, its store, a
router and a load process. It starts with one cell, and grows only once that has run.
