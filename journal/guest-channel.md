# The guest's channel

## Problem

Under software emulation a file moved at 7 to 14 MiB/s, where `dd` with `fsync` in the guest copies 42 MiB/s. QEMU's CPU time
equals the elapsed time, so the limit is guest code. An upload spent 70% of it in the agent, mostly in the kernel, and a download
60% in process 1. Both made about 250 context switches for each MiB.

## Options

Seconds for 16 MiB through the Python SDK, as the median of three runs. The variants of one row alternated with the old programs,
whose time is in parentheses. One CPU, QEMU 10, a load average of 80 to 165 on 32 cores; differences under 25% are noise.

| Variant | Multipart upload | Raw upload | Download |
|---|---|---|---|
| `SCHED_BATCH` for both processes | 2.44 (2.21) | 2.26 (2.18) | 2.12 (2.07) |
| A: relay buffers of 32 KiB, and one `write` for each frame | 2.26 (2.01) | 1.71 (2.06) | 1.73 (1.68) |
| A, and four times the socket buffers, segments and chunks for every stream | 1.27 (2.01) | 1.06 (2.06) | 0.95 (1.68) |
| A, and file chunks of 512 KiB under four permits | 1.55 (1.99) | 1.18 (1.53) | 1.09 (0.91) |
| **The same, and large socket buffers in process 1 for eight streams** | 1.17 (2.43) | 1.17 (1.81) | 0.65 (1.16) |

In the last row QEMU's CPU time fell from 2.13 to 1.13 s, from 1.61 to 1.09 s and from 1.10 to 0.55 s. A command's output of
8 MiB took 1.13 s (1.37), which is within the noise.

- Wrong guess: that the serial port's notifications dominate. A alone gains nothing measurable. It stays because the later rows include it.
- Wrong guess: that preemption dominates. `SCHED_BATCH` halved the context switches and saved no time.
- Large buffers for every stream would let 224 streams hold over 100 MiB of a guest, which once made the kernel kill its processes.
  With permits the increase is at most 8 MiB. Long streams such as terminals also hold socket permits, so a guest with eight of them loses that part.

An upload still takes three times as long as `dd`, against a target of two. Not tried: passing the agent a Unix socket or the stream
itself instead of loopback TCP, and binary output events instead of Base64 in JSON.

## Pauses with an open handle

A stream counts as an open request, so a background command's handle held each pause for the grace period of 5 s. The adapter cannot
tell that handle from a foreground command. Closing every stream at once would fail short commands that race with a pause, so it
closes only those that have been silent for 5 s. A pause directly after a command's start or output therefore still waits.
