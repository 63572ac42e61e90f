# The QEMU driver

## Problem

Stand-in VMs run no code. A real guest needs the same promises: one instant for memory, disk and device
state, incremental snapshots, lazy restore, and a lease that holds without the agent. QEMU offers no dirty
page log to another process, and no lazy restore from files.

## Structure

| Option | Outcome |
|---|---|
| A second driver with its own process handling, dirty sets and captures | Not built: it would repeat the process driver and the guest's page store |
| The stand-in's VM process as a supervisor, with QEMU behind a four-method `Monitor` trait | Chosen. The agent's side is unchanged. FUSE reads and writes become reads and writes of the page store. |
| Without FUSE: QEMU on the supervisor's own files | Not built: its writes would bypass copy-on-write captures |
| Without FUSE: QEMU on copies, compared at each capture | Chosen. It doubles the storage and the pause grows with allocated data, but nothing after the comparison differs. |

Hosts need no kernel file, and a create is a resume of the template. [Reboots](qemu-reboots-and-restores.md) came later.

The platform is a field of the template's origin, and not of the template's record. Manifests carry the
origin, so a session that is recovered from the store alone is still placed correctly.

## Hazards

Found by reasoning, and closed before they were observed:

- **Input while stopped.** As far as I know QEMU's virtio-serial device does not check the run state before
  it copies input into guest memory. Input between the device save and the memory flush would make the
  rings disagree with the saved indexes. Waiting for the socket to drain cannot work with a full ring. The
  supervisor keeps a copy of QEMU's end of the socket and takes back the unread bytes.
- **Its own FUSE server.** A process that is killed during `fsync` on its own FUSE file waits for a server
  thread that is dead. The supervisor runs `sync` as a child, and never opens the files.
- **Stale mounts.** `fsmount` makes a mount that is attached nowhere and ends with its descriptor.
- **Short reads.** tokio's pipe types clear readiness after a short read, and a virtio port returns one
  buffer at a time. The guest has its own small wrapper.
- **Forks look like VMs.** Between fork and exec, a supervisor's child has its command line, by which agents
  adopt VMs. The scan skips a process whose parent has the same one.

Found by a test: QEMU reads sector 0 while it starts, to guess the disk's geometry. If that page was already
marked missing, startup blocked, and the restore waited for startup before anything served faults. It passed
whenever QEMU won the race. The geometry is now fixed, and the test asserts that QEMU has read no page
before the first run.

## Tuning the cold resume

`templates/debian/measure.py`, development build, software emulation, load average 70 to 110 on 32 vCPUs.
Variants in one table ran at the same time. Medians over all five commands; differences under about 150 ms
are within the noise. Each comparison ran once, and none on an idle machine.

The first answer was the worst phase: about 1 s, against 0.3 s for the resume call. With eager restore, which
has no FUSE and no faults, the first `true` took 310 ms and later ones 160 to 200 ms (5 samples). That is the
emulator's floor.

| Variant (15 samples each) | Resume call, ms | First answer, ms | Its memory, MiB | Store faults | Upload after the 32 MiB file, MiB | Template, MiB |
|---|---|---|---|---|---|---|
| Baseline | 364 | 1,041 | 9 | 28 | 101 | 118 |
| `init_on_free=1` | 286 | 904 | 9 | 27 | 66 | 92 |
| and 16 KiB readahead | 323 | 1,021 | 13 | 22 | 66 | 92 |
| and 64 KiB readahead | 355 | 1,065 | 22 | 18 | 69 | 92 |

- Wrong guess: that most store faults hit free pages with stale contents. Zeroing freed memory left the count
  unchanged. It stays because it shrinks templates by 22% and that upload by 35%.
- Readahead saves FUSE requests, but waits for missing neighbours and inflates the working set. No gain.

| Variant (20 samples each) | Resume call, ms | First answer, ms (maximum) | Its memory, MiB | Store faults |
|---|---|---|---|---|
| `init_on_free=1` | 335 | 1,081 (2,224) | 9 | 22 |
| and the working set preloaded into the page cache | 405 | 818 (1,469) | 13 | 10 |

Preloading replaces about 2,300 FUSE round trips by one copy, and never waits for a missing page. It hides
reads from the access log, so they are recovered from QEMU's page tables, where the kernel's fault-around adds
neighbours. The larger working set costs 70 ms in the resume call and halves the later faults. Net gain:
about 190 ms of 1,400. Kept.

Not tried: a pool of started QEMU processes (startup is already hidden behind the download), the `microvm`
machine type (it is not versioned), and a working set for templates, whose first use on a host faults most.

## Loaded and idle machines

The kept variant in full: development build, load average about 100 on 32 vCPUs, raised priority, 4 samples
for each command. The template built in 10 s. `workloads/qemu-debian.toml` at first took its 5 MiB of dirty memory
from this table, and its 9 MiB working set from the variant without preloading.

| Median (maximum) | true | Python imports | edit and git commit | grep the Python library | write a 32 MiB file | all |
|---|---|---|---|---|---|---|
| manifest ms | 69 (91) | 49 (71) | 64 (98) | 59 (81) | 64 (68) | 63 (98) |
| create_vm ms | 40 (69) | 54 (58) | 49 (65) | 46 (78) | 29 (50) | 47 (78) |
| working_set ms | 141 (169) | 148 (179) | 245 (530) | 160 (178) | 231 (285) | 175 (530) |
| device_state ms | 17 (34) | 20 (44) | 16 (24) | 16 (24) | 10 (13) | 14 (44) |
| resume call ms | 361 (495) | 359 (391) | 516 (720) | 405 (411) | 453 (476) | 405 (720) |
| first answer ms | 1193 (1469) | 795 (1046) | 739 (1131) | 730 (851) | 858 (1349) | 818 (1469) |
| command ms | 239 (321) | 4481 (7872) | 1583 (2799) | 648 (2486) | 2380 (3103) | 1710 (7872) |
| repeated command ms | 194 (278) | 2318 (2669) | 1060 (1445) | 363 (673) | 1515 (2359) | 1060 (2669) |
| store faults | 2 (42) | 12 (112) | 10 (14) | 4 (66) | 11 (23) | 10 (112) |
| fault wait ms | 182 (735) | 182 (815) | 127 (151) | 198 (304) | 168 (601) | 156 (815) |
| first answer MiB | 13 (13) | 13 (13) | 13 (13) | 13 (13) | 13 (14) | 13 (14) |
| memory read MiB | 13 (14) | 35 (46) | 19 (21) | 27 (30) | 52 (56) | 27 (56) |
| disk read MiB | 0 (0) | 0 (14) | 0 (0) | 0 (10) | 0 (0) | 0 (14) |
| dirty MiB | 2 (4) | 14 (38) | 4 (5) | 4 (16) | 104 (106) | 5 (106) |
| uploaded MiB | 1 (3) | 4 (10) | 2 (3) | 2 (4) | 67 (68) | 3 (68) |

[Later measurements](qemu-design.md#measurements) have a release build of a later commit on an idle machine, with 2
samples for each command in each of 3 runs. The resume call fell from 405 to 155 ms, and the first answer
from 818 to 503 ms.

Wrong guess: that the other rows would stay the same. Store faults rose from 10 to 88, their wait from 156
to 600 ms, the first answer's memory from 13 to 26 MiB and the upload from 3 to 6 MiB, in all three runs
alike. The cause is not isolated: the commit, build profile, machine and sample count all differ. Whether
preloading gains anything on an idle machine has not been measured.
