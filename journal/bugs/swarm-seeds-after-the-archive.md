# Failing `swarm` seeds after the archived log and forks (open)

Two sweeps of new seeds, on release builds: 4 of 4,330 seeds failed at 4c23ed1c (from 1010000), and 8 of 6,000 at 90c3368c (from 2000000). An unfinished
further batch found one more. A seed replays only on its commit. Unless stated, it is not known whether the system or the checker is wrong.

| Seed | Commit | Check | What is known |
|---|---|---|---|
