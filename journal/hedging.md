# Hedged store reads and warm connections

A cold resume waits for the slowest of 10 to 25 parallel GETs. With a first byte of 26 ms at p50 and 90 ms at
p99, the slowest of 11 has a median of 57 ms. A model without contention gave these cold resumes, p50 / p99:
103 / 156 ms for the policy of 0dd6cdd, 92 / 138 ms for a hedge at the median first byte, and 79 / 126 ms for
sending each read twice.

0dd6cdd could not see a first byte. It hedged the slowest 15% of whole reads, and both bodies were transferred
until one ended. `ObjectStore::start_get` now returns at the first byte, and the loser is cancelled before its body.

## Simulated

64 hosts, 1,050 stable cold resumes in 180 s, so one in 11 s on each host. Pages of 128 KiB, 176 MiB of private
data, the reference profile's working set and store latencies, and 8 GB/s from the store. Seed 0; cells are p50 / p99 in ms.
The columns with a number are `hedge_percent`; 60 hedges near the median. The old policy is that of commit e571f4f.

| Store | Old policy | 0 | 30 | 60 | **100** |
|---|---|---|---|---|---|
| Independent latencies | 99 / 153 | 100 / 207 | 95 / 145 | 90 / 141 | **76 / 119** |
| `key_correlation = 0.5` | 98 / 173 | 98 / 203 | 98 / 162 | 96 / 168 | **83 / 146** |
| `key_correlation = 0.9` | 94 / 184 | 94 / 207 | 95 / 187 | 95 / 187 | **88 / 194** |
| Saturated: 400 MB/s | 158 / 371 | 155 / 400 | 152 / 332 | 143 / 301 | **132 / 329** |
| Throttling: 20 GET/s on a prefix | 110 / 5,496 | 109 / 5,698 | 111 / 5,272 | 109 / 6,377 | **116 / 4,172** |
| Handshake of 10 ms, idle timeout of 5 s | 107 / 157 | 100 / 227 | 95 / 147 | 90 / 134 | **77 / 129** |

- Every run of an unsaturated store delivered 78.7 to 78.8 GB. That counter omits the cancelled bodies.
- In the last row the old policy has no spare connections and the others have 32. They remove its 8 ms.
- A p99 rests on ten samples, so differences below about 15 ms, and all in the throttled row, are noise.
  No policy helps against throttling, and the budget keeps hedges from making it worse.

## Stand-in processes

The local store with TLS, the reference latencies and an idle timeout of 5 s; a working set of 24 MiB, and one resume in
about 11 s on each host. Cells are p50 / p90 in ms.

**One 8-core machine** with 24 hosts and the store, 156 resumes a run, on two machines. Resumes compete for the cores, and
the second machine was slower.

| Policy | Spare connections | First machine | Second machine | Second GETs for each resume | Connections opened | CPU s of the nodes |
|---|---|---|---|---|---|---|
| Old | 0 | 131 / 208 | 147 / 234 | 3 | 2,900 | 108, 114 |
| 60 | 0 | 120 / 185 | 149 / 267 | 9 | 3,600 | 98, 122 |
| 60 | 32 | 115 / 191 | 157 / 269 | 8 | 8,100 | 108, 146 |
| 100 | 0 | 112 / 176 | 146 / 282 | 20 | 5,300 | 98, 127 |
| 100 | 32 | 111 / 205 | 141 / 257 | 20 | 10,900 | 116, 136 |
| Old, `key_correlation = 0.9` | 0 | 125 / 189 | 146 / 248 | 3 | 2,800 | 100, 114 |
| 100, `key_correlation = 0.9` | 32 | 152 / 227 | 141 / 234 | 20 | 10,800 | 126, 132 |

Each resume downloaded 45 to 46 MiB under every policy.

**The store on another machine**, 8 hosts, 61 resumes, one run each. The link's throughput was low and varied between
runs, so the mean time of the manifest read, in parentheses, is the better measure of a connection.

| Delay added to the round trip | Old | 60, 48 spare | 100, no spare | 100, 48 spare |
|---|---|---|---|---|
| 2 ms | 230 / 429 (49) | 165 / 323 (38) | 151 / 186 (37) | 156 / 223 (34) |
| 10 ms | | | 286 / 302 (49) | 238 / 297 (40) |

## Choices

**Each urgent read is sent twice.** It had the lowest simulated median except under throttling, and the lowest on real
processes with independent latencies, although by less than the noise of some runs. It costs 20 GETs and 20 connections for each resume: 1,400 GET/s
at 70 resumes a second. With strongly correlated latencies it gains little, and one real run was 26 ms slower. We have not
measured that correlation on Amazon S3, so `--hedge-percent` remains.

**The loser is closed unless it is small.** HTTP/1.1 cannot cancel a request and keep its connection. Reading the loser to
its end would double the working set's bytes on the tightest link. Reads of at most 64 KiB complete.

**Spare connections send no request.** These alternatives were calculated and not built:

| Option | Problem |
|---|---|
| A longer pool timeout | The store closes the connection; users report 5 to 20 s for Amazon S3 |
| A small GET on each connection every 4 s | 9,600 billed requests a second from 800 hosts |
| Connect when a restore is assigned | The working set is read in the same instant, so there is nothing to overlap |

hyper's pool has no way to add a connection without a request, so a connector below it holds them. They gain nothing that
we could measure on loopback or at 2 ms, and 48 ms at a round trip of 10 ms, in one run. With an idle timeout of 5 s, 32 of
them cost an idle host about 0.7% of a core. Amazon's handshake time was not measured.

**Connect timeouts are hyper's.** It divides 2.5 s among the addresses, and remembers no failure, so each new connection
still waits for a dead first address. With one dead address of two, a restarted host served a resume after 1.5 s; before, it never did.
