# Session history and the dashboard

**Problem.** An operator must be able to explain one session, rejected stale actions included. The
state machine keeps only the present, and a rejected command changes nothing by design.

| Option | Cost | Verdict |
|---|---|---|
| The last 100 events in each session record | By calculation, 56 bytes an event: 11 GB at 2,000,000 sessions, against a goal of 2 GiB. Every state snapshot would carry it, and a rejected command would become a write. | Rejected without building it |
| Search the Raft log | The log keeps 50,000 to 150,000 entries, a few minutes of a busy fleet, and an entry does not say what it did. | Rejected |
| One ring of events per replica, scanned by a query | The cheapest insert, but a scan of 1,000,000 events holds the lock that the apply path needs. | Rejected |
| Events as an effect of `apply`, kept per session in each replica's memory | One ordered-map insert per transition. Lost in a restart. | Chosen |

A restarted replica has lost its events and replays the end of its log with the wrong time. So a query
asks every replica, merges by log index, and takes the earliest time. That also covers a follower that
lags, since the replica that answered the client's command has applied it.

A stale host report is recognized without touching the rules that reject it: its epoch or attempt is
outdated and it changed nothing.

**Dashboard.** Static files with no build step, polling two routes. Upload progress is asked of at most
64 hosts on demand. Putting it into heartbeats would make them grow with the number of VMs, and a
metric with a session label would be unbounded.
