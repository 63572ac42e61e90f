# How the QEMU driver works

[Sandboxes](../docs/sandboxes.md#qemu-hosts) has the settings and limits, and [The QEMU driver](qemu-driver.md) the options that were tried.

## Design

Each VM is a supervisor process with QEMU and a watchdog as its children. QEMU and the stand-in are two backends
of the same VM process: adoption, dirty tracking, copy-on-write captures and paging are the same
code. It outlives the agent, and QEMU dies with it.

A restore is complete only when QEMU has loaded the device state. A failure before that carries QEMU's
standard error, and moves the session to another host.

| | Lazy | Eager |
|---|---|---|
| Needs | x86-64, Linux 6.1, access to `/dev/userfaultfd`, and `ptrace` of its own children, with which the supervisor creates a userfaultfd inside QEMU | No privilege |
| QEMU's memory and disk | QEMU maps the memfd into which the agent [installs pages](../docs/storage.md#restore). The supervisor serves the disk through NBD. | Copies of the supervisor's files |
| The guest runs after | The working set has loaded | Every page has loaded and been copied |
| The first access to a loaded page outside the working set | One minor fault for each 4 KiB, from which the predictor learns of the read | No extra cost |
| Dirty pages | Those that have lost their write protection. Before Linux 6.7 each first write waits for the supervisor. | Those that differ from the supervisor's |
| A capture's pause grows with | The memory written while the other dirty pages were copied | All allocated memory and disk |
| The host's disk loses a write | The page is [repaired](../docs/storage.md#lost-pages) if the saved snapshot has it. Otherwise the VM exits when it reads that page. | On XFS, ext4 and Btrfs, also under overlayfs, nothing is lost: the restore syncs the disk's copy, and QEMU repeats a failed write. The guest, and a capture of it, wait for the device. QEMU uses `O_DIRECT` on XFS and on ext4 with extents and without `data=journal`. Elsewhere it syncs each write, one at a time, if a probe shows that a sync leaves no dirty page. In both modes its `blkdebug` driver aligns requests to 4 KiB, so a partial page is zeroed by a write, and is not discarded. A tmpfs needs neither. On any other file system, such as a `volatile` overlayfs or one without the file attribute `S`, each restore fails and the host logs the reason. With `--qemu-restore eager-buffered` the VM runs there, and after a failed writeback exits before its next answer or capture. A lost page of the supervisor's own files fails at most the open capture, and the next one writes it again. |

| Topic | Behaviour |
|---|---|
| One instant | A capture stops the guest, its disk requests and its input, and buffers its remaining output. It then saves the device state, checks in it that no output is pending, and copies the dirty memory. The guest then continues during the upload, for at least 100 ms before the next capture. |
| Unsaved work | The dirty size of a guest that has executed since its last capture is unknown, so the guest counts as unsaved and gets [checkpoints](../docs/storage.md#upload). |
| Lease | The supervisor stops QEMU at the deadline, also while the agent is dead or paused, or the host's disk is stalled. A watchdog process does so while the supervisor is blocked or stopped. Only a boot that a capture waits for executes later. It checks the lease again after each read from the guest, before it forwards those bytes. |
| Channel | Requests are streams over one virtio-serial port, which a handshake resynchronizes at the start of every run. At most 224 are open, and a further one gets 503. A checkpoint keeps them; a freeze cuts them. The guest agent drops a cut request that it has not read, and a cut upload that it has not committed. |
| Transfers | Under software emulation on a loaded machine, the Python SDK [uploads 14 MiB/s and downloads 25 MiB/s](guest-channel.md). Beyond eight open requests, further ones get smaller buffers and are slower. |
| Clock | The wall clock is set at the start of every run and after every capture. The monotonic clock stands still while the guest is stopped. A host time outside the years 2000 to 2199 is not passed on; a run that starts then gets the nearest time in that range. |
| Suspend | `/sys/power/state` is read-only. A guest that suspends to RAM all the same is woken within a second, and its open requests are cut. |
| Random state | The kernel's generator is reseeded from the host before the first request of every run. A process that is in the template keeps its own user-space state. |
| Free memory | The guest kernel zeroes what it frees, so snapshots leave it out. |
| Deleted files | The root file system is mounted with `discard`, so their blocks leave the next snapshot once ext4 has committed the deletion. A guest of an earlier release's template needs `fstrim /` as root. The space on the host is freed by the eviction. |
| Network | A [gateway process](../docs/sandboxes.md#network) starts at the first frame of a run, and ends with that run. |
| Full host disk | The guest sees no error. It blocks, and continues within a second after space is freed. A capture needs no space: the supervisor keeps the changes in memory until the VM ends, up to the guest's memory size for each of memory and disk. It reads an eager guest's further disk changes from QEMU's own file, and captures again if the guest changes one during the upload. |

## Confinement

QEMU runs as the host's user, confined by Landlock and a seccomp filter, also in `template build`. That needs no privilege,
but Linux 5.13 or later with Landlock enabled, as in Debian 12. Elsewhere a host refuses to start unless it has
`--qemu-confinement off`, with which code that escapes from a guest can read the bucket's key and other VMs.

| Resource | What QEMU gets |
|---|---|
| Files to write | Its VM's memory and disk, `/dev/null`, and `/dev/kvm` with that accelerator. It cannot create or delete a file, or change a mode, an owner or an extended attribute. |
| Files to read | Its program, `/usr/share`, `/etc/ld.so.cache`, `/dev/urandom`, `/sys/devices/system/cpu` and `/sys/kernel/mm/transparent_hugepage`. `bin`, `lib`, `lib64`, `libexec`, `share/qemu` and `share/seabios` in `/`, `/usr`, `/usr/local`, the program's prefix and that prefix's `usr`. The prefix is the program's directory without a final `bin`. Keep no key and no data directory there. |
| Other processes | Nothing in `/proc`, no tracing, no signal, no change of a limit or a priority |
| Sockets | Only those to the supervisor and the gateway, and one for each save or load |
| Inheritance | No environment variable, no other descriptor but a lazy guest's userfaultfd, and no capability but `CAP_DAC_OVERRIDE`, which does not override Landlock |

A QEMU that needs other files, such as one from Nix or one behind a wrapper in another directory, needs
`--qemu-readable-path`; the host then fails at its start and says so. A wrapper must `exec` QEMU. QEMU can still
see the names and sizes of files whose paths it guesses, and its use of CPU time and memory is not limited.

## Reboots and exits

A guest that reboots, powers off, halts or panics boots again from its disk. The session stays `active`, and its
`reboot_count` rises. A guest has halted when every CPU waits with interrupts disabled. A panic with `kernel.panic=0`
is recognized by the local APICs, which the kernel disables. A guest that is only slow keeps its memory.

| Topic | Behaviour |
|---|---|
| What survives | Everything that the guest had written to its disk; ext4 replays its journal. Processes, memory and unsynced writes are lost. |
| Requests | Open ones are cut. New ones wait until the guest has booted. |
| Boot files | The template's kernel and initramfs follow the part of the disk that the guest sees. Snapshots inherit these pages without uploading them. A lazy VM loads them only to boot; an eager one loads them with all other pages. |
| A capture during the boot | It waits for the boot, so that a disk that cannot boot never replaces a snapshot that can run. A frozen guest executes for this, without any request. It also waits for the boot's missing pages. If a full host disk blocks the writes of an eager guest's first boot for 30 s, the disk is saved as it is, and a VM that is restored from that snapshot boots, on any host. |
| Duration | The kernel zeroes all memory, which then takes space on the host until the eviction. Single samples of a build before release 9804ebf, on a busy machine: 4 s eager and 9 s lazy with 512 MiB, 6 s and 33 s with 2 GiB. |

### Hung guests

No timeout ends a guest, because a slow one would lose its memory. Its files stay reachable in two ways:

- If a resumed guest executes for 4 s on each CPU without answering, it gets SysRq-N. That gives real-time tasks the
  default policy and resets negative nice values, so a real-time busy loop stops starving the rest. Nothing is lost.
  Process 1 answers with the nice value -20, so that an ordinary load does not cause this. To apply it to a running guest,
  evict and resume it.
- The [guest request](../docs/api.md#guest-requests) `POST reboot` powers the guest off, also if its kernel is deadlocked, and
  returns 200. It then boots as above, without its memory and its unsynced writes. A template without boot files gets 412.

```sh
curl -X POST -H "Authorization: Bearer $TOKEN" "$COORDINATOR/v1/sessions/s1/guest/reboot"
```

### Exits

In these cases the VM exits, the session needs a rollback, and its `exit_reason` says why:

- The template has no boot files, because the first release built it. Build a new one.
- Three boots in a row end or time out before the guest's init answers, for example because the file system is
  destroyed. The reason includes the console's error lines. The timeout is 10 minutes for each 2 GiB of memory,
  without the time for which the guest is stopped, or waits for a page or for disk space.
- QEMU crashes, or any signal ends it. The reason includes its exit status and standard error.

## Tests

`.ci/qemu` prepares the inputs and runs the tests, which plain `cargo test` ignores.

Fourteen of the shared driver contract tests run unchanged in both restore modes. A test agent serves the
stand-in's API on 1 MiB of pinned guest memory and 2 MiB of the disk, and an adapter translates page
indexes. The others depend on the stand-in itself:

| Not run | Reason | Test on a real guest |
|---|---|---|
| `guest_api` | The stand-in's HTTP API | |
| A freeze or an expiry during a request | Expects that a partly received request is not applied | `freeze_cuts_an_open_request` |
| Restore from a capture; invalid restore input | The stand-in's device state | `busy_guest_resumes_from_any_capture`, `invalid_device_state_is_refused` |
| `paging` | Expects a fault for exactly the requested pages | `lazy_guest_runs_and_is_captured_while_pages_are_missing` |
| Ended captures, captures after a crash, a full disk | Expect untranslated page indexes, or that each write reaches the supervisor at once | For a full disk, `guest_continues_after_a_full_host_disk` |

## Measurements

```sh
sandplane dev --driver qemu --hosts 2 &     # then build the template of the tutorial
templates/debian/measure.py sandplane-data debian 2
```

*QEMU 7.2 under software emulation*, lazy restore, one `qemu64` CPU, 512 MiB of memory, the `dev` store
(26 ms for each request). Each sample resumes one session on the host that does not have it, runs `true`,
runs the column's command twice and evicts the session.

**These figures are from a build before release 0dd6cdd, and were not measured again.** They predate the template's working set, which removes most faults and
[adds about 65 ms](prediction.md#a-real-guest) to the resume call. They come from a release build on an otherwise idle 32-vCPU AMD EPYC machine: 3 runs, each on a new
cluster, with 2 samples for each command. A cell is the median of the three runs' medians, and the maximum
of all samples. That build loaded the device state after the resume call, so the table counts the load in the
first answer and not in `device_state`.

| Median (maximum) | true | Python imports | edit and git commit | grep the Python library | write a 32 MiB file | all |
|---|---|---|---|---|---|---|
| manifest ms | 35 (37) | 34 (37) | 36 (38) | 34 (34) | 35 (39) | 35 (39) |
| create_vm ms | 10 (11) | 10 (11) | 9 (14) | 10 (12) | 10 (13) | 10 (14) |
| working_set ms | 60 (72) | 117 (154) | 111 (125) | 87 (99) | 96 (122) | 93 (154) |
| device_state ms | 2 (2) | 2 (4) | 2 (3) | 2 (3) | 2 (3) | 2 (4) |
| resume call ms | 125 (139) | 177 (219) | 173 (189) | 145 (161) | 162 (183) | 155 (219) |
| first answer ms | 928 (1024) | 455 (592) | 509 (571) | 464 (530) | 478 (594) | 503 (1024) |
| command ms | 99 (124) | 2140 (3000) | 704 (842) | 564 (865) | 1489 (2196) | 807 (3000) |
| repeated command ms | 93 (118) | 856 (973) | 459 (549) | 234 (358) | 1385 (1706) | 459 (1706) |
| store faults | 118 (155) | 86 (128) | 70 (94) | 80 (122) | 86 (95) | 88 (155) |
| fault wait ms | 1238 (1634) | 501 (867) | 474 (866) | 519 (790) | 703 (1178) | 600 (1634) |
| first answer MiB | 26 (27) | 25 (26) | 25 (26) | 26 (26) | 26 (30) | 26 (30) |
| memory read MiB | 26 (27) | 60 (62) | 40 (41) | 46 (47) | 70 (74) | 46 (74) |
| disk read MiB | 0 (0) | 7 (14) | 0 (0) | 5 (10) | 0 (0) | 0 (14) |
| dirty MiB | 2 (2) | 23 (34) | 5 (5) | 10 (15) | 106 (109) | 9 (109) |
| uploaded MiB | 3 (6) | 8 (9) | 6 (7) | 5 (5) | 71 (73) | 6 (73) |

| Row | Meaning |
|---|---|
| `manifest`, `create_vm` | In parallel: reading the manifest, and starting the supervisor |
| `working_set` | Loading and installing the predicted pages |
| `device_state` | Waiting for QEMU to have started |
| resume call | All of the above, the coordinator's commits and the start of the CLI |
| first answer | From the end of the resume call until `true` has exited in the guest: loading the device state, the handshake and the command |
| store faults, fault wait | Faults on missing pages during the whole sample, including those that the host's cache served |
| first answer MiB, memory read MiB | Guest memory that QEMU has mapped. It includes preloaded neighbours of the pages that the guest read. |
| dirty MiB, uploaded MiB | Memory and disk in the eviction's snapshot, before and after zero pages, unchanged pages and compression |

The first answer is the largest phase of a resume: 503 ms (455 to 514 over the runs), after a resume call of
155 ms (151 to 160). Once the guest is running, `true` takes about 95 ms. The `true` column has the slowest
first answer and the longest fault wait. Its samples are the session's first resume and the resume after the
32 MiB write.

The Debian template builds in 6.7 s (6.5 to 6.8) and takes 92 MiB in the store. Its sessions dirty a median
of 9 MiB in each sample, where `workloads/reference.toml` assumes 120 MiB, and map 26 MiB for their first
answer, where it assumes a working set of 24 MiB. The guest is young and runs no compiler or language
server, so a long session is likely to dirty more.

`workloads/qemu-debian.toml` gives stand-in VMs these sizes. They depend on the setup:
[another measurement](qemu-driver.md#loaded-and-idle-machines) found about half as much.
