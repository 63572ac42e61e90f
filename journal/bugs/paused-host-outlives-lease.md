# A paused or cloned host let a replaced VM answer

Found by a model that wrote none of the code, reading the assumptions and QEMU's `kvmclock`. What no host can prevent is a documented assumption.

## A pause

**How it showed.** In the simulator a host is paused for 150 s, and its boot clock omits that time. A client accepts
the rollback. The host continues, still cut off from the coordinators, and the old binding answers with stale data.

**Cause.** The lease was measured on `CLOCK_BOOTTIME` alone.

**Fix.** Each grant also has a deadline on the wall clock, from the sending of its heartbeat. Past that the proxy
holds requests and response frames for the next grant, whose assignments retire a replaced VM first. It gives up
after three heartbeat intervals. A step thus freezes nothing and changes no state; ending the lease would have.

**Cost.** After a forward step of about the lease's duration, guest traffic waits for up to a heartbeat interval, and a
tunnel with traffic is closed. If the host is also cut off, its requests fail until the partition ends.

**The RTC.** QEMU/KVM stops the wall clock too, until NTP or a guest agent sets it, but by default not its RTC. Under a
hypervisor, each grant therefore has a third deadline on the RTC, up to 2 s late because that counts whole seconds. The host
reads it before each heartbeat and before it admits a request; a request that was admitted before the pause is concurrent
with the rollback. An open stream sees the latest reading. A cached reading was rejected, because a busy host would use it
right after the pause. The cost is one read's latency for each guest request, which concurrent requests share. It was not
measured, and the real device was not read: the test machine has no RTC.

**What remains.** A hypervisor can stop every clock. Compare two runs of a host that
is cut off: in one it is not paused, in the other it is paused for longer than the lease and no clock counts that.
Its inputs are the same. It must answer in the first run, because a partition shorter than the lease stops no guest,
and must not in the second. So no program on that host can keep both promises. A quorum's confirmation of each response
would give up the first.

**The fence outside the host.** The coordinator's proxy, the E2B adapter and the client's `open_guest` drop a response, a body frame or
a tunnel's data if they know of a later rollback. `open_guest` also stops using that binding. None of them sends a request to find out.

| Evidence of a replaced VM | Result |
|---|---|
| A higher epoch | Rejected. A return during an eviction raises it on the same VM, and an answer can arrive after an eviction that saved its effects. |
| Another host | Rejected for the second reason, and a rollback can stay on its host |
| A higher `rollback_count` | Chosen |

A client and an adapter keep that count only for sessions with an open handle or request. `open_bound_guest` and `open_watched_guest` stay
unfenced, so that the history checker still sees what a host answers.

**Tests.** `replaced_vm_does_not_answer_after_a_pause_that_the_wall_clock_counts`, `wall_clock_steps_fail_no_guest_request`,
`replaced_vm_does_not_answer_after_a_pause_that_only_the_hardware_clock_counts`,
`replaced_vm_does_not_answer_after_a_pause_that_no_clock_counts`, `write_is_not_acknowledged_after_the_rollback_that_discards_it`
and `answers_of_a_vm_end_once_the_adapter_has_seen_its_rollback`.

## A clone

**Cause.** Another boot id under the same `/etc/machine-id` proved that a recorded process had ended. A clone of the
disk thus reported the exit of VMs that still ran, and a rollback was allowed before their lease had ended.

**Fix.** Records also hold the MAC addresses of the network devices. If none is shared, the VMs are only absent, and
the old lease has to expire. That also delays a rollback by one lease after a reboot that replaces every device.

A clone with the same addresses or without devices, and a record of 9804ebf, still looked exactly like a reboot. So a
reboot now verifies no exit by itself. The agent reports the VM as absent, and as exited once its assignment shows that the
old lease has expired. A stored final snapshot is reported at once, because that VM cannot serve again.

**Cost.** After a power loss, a rollback or a delete waits until one lease after the host's last heartbeat, two minutes by
default. The simulator's machines have no clones, and its driver still verifies an exit by a reboot.

**Tests.** `clone_with_other_network_devices_verifies_no_exit`, `clone_with_the_same_network_devices_verifies_no_exit` and
`reboot_ends_a_vm_only_after_its_lease`.
