# Quiet devices before a capture

QEMU saves the device state, and the supervisor copies the memory afterwards. Twice a device wrote to the memory in
between. This is each device of the machine; the network card's row is from QEMU 10.0's source.

| Device | While the guest is stopped | Before the save |
|---|---|---|
| virtio-blk | `stop` completes its requests, and the state has the failed ones | Nothing |
| virtio-serial | Continues input and output | Input is taken back, and output is drained |
| virtio-net | Refuses input, and continues a pending transmission | The ring is transmitted into a discarding link |
| UART, firmware configuration, timers, interrupt controllers | No access to memory without a CPU | Nothing |

There is no balloon, random generator, USB or SATA controller.

## Emptying the card's ring

| Option | Result |
|---|---|
| Read the link until three commands bring no frame, as for the ports | A running gateway reads too, and hides QEMU's progress |
| Suspend the gateway | Leaves the pending frame, which the state omits |
| A larger socket buffer | `wmem_max` limits it to 13 large frames by default, and the ring has 256 |
| `set_link` | The guest sees it, and it does not flush a stopped card |
| Wait until the used index equals the next index | Wrong guess: each frame that an earlier restore lost separates them for good, so such a guest could never be saved |
| A socket filter that discards each frame | Chosen. The link cannot fill, so one iteration of QEMU's main loop ends the ring |

## Detecting a late write

A device reports each write to the guest by raising a used index, so the capture compares those of all virtqueues, and
applies QEMU's own condition for a load. Comparing all memory would double an eager capture, and KVM can write a stopped
guest's steal time, which is harmless but would fail the capture.

## Repairing stored snapshots

The stopped guest saw none of the late completions. A restore that finds the used index ahead therefore returns both
indexes to the pending frame, and the card transmits those frames again. Raising only the stream's index would also load,
but loses the interrupt for which a blocked sender waits. A snapshot that QEMU accepts is never changed.
