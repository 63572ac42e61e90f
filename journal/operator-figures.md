# Figures for the dashboard that only hosts know

**Problem.** Peer reads, migrations and `max_unsaved_age` had metrics on each host, so without Prometheus an operator saw none of them. A model
that used the dashboard also could not find one of 800 hosts, or explain a resume that had waited for a drain.

| Option | Cost | Result |
|---|---|---|
| Carry the figures in heartbeats | Every heartbeat grows, on the leader's busiest path, and only the leader has them | Not built |
| Ask a sample of 64 hosts, as the uploads do | The oldest unsaved write is a maximum, which a sample misses | Not built |
| Ask all hosts within the overview | A paused host delays each overview by 2 s, and scripts poll it to find the leader | Not built |
| Ask all hosts in a route of its own | One small request to each host, only while someone looks | Chosen |

With 800 synthetic hosts and 6,000 sessions on a busy machine, `fleet status` took 0.27 s including the first connections, in one run of a test build.
The dashboard asks once in 12 ms for each host, which is about every 10 s at that size.

Each host keeps its totals of the last 11 half minutes. The task that writes `clean-time` takes those samples, so a simulation has no new task or timer.

**What a source means.** One resume can read all three sources, so the figures are bytes and page faults, not resumes. The engine does not separate a
restore's downloads from read-backs and verifications, so the store's share is an upper bound.

**Unsaved age.** The oldest unsaved write is no fault by itself: a sandbox that works without requests is saved only every few minutes. The warning and the alert
count the VMs in use whose own bound has passed. In a simulation, a busy sandbox on a healthy store raised it in none of 100 samples.

**A resume's wait.** The replicas already timed each resume for the histogram. The history now keeps that time with the activation's event, for 12 more bytes in each of
its million entries. A separate event for the wait would have needed a log index, and a resume that waits for a drain commits nothing.
