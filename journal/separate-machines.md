# The main job on separate machines

## The question

On one machine the main job's eight hosts, its store and its load share 32 cores, and use over 20 of them. Their files are on `tmpfs`, and a peer is
one loopback connection away. That run cannot say which part of its miss comes from the shared cores, and it hides two costs: a cache on a real disk, and
one link for each host that carries its uploads, background loads, migrations and peer reads together.

**Which step of a return is the largest once each host has its own cores, disk and link, and how far is it from the roofline of that link?**

The smallest cluster that answers it has one machine for each process of `workloads/resume/main-job.toml`: 8 hosts with 4 cores, a store with 8, the load with 4, and
3 replicas with 2.
