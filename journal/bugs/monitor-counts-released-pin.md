# The monitor took a released pin for a present one

- **Found by** `swarm` seed 6012990 of 0cb8704b, as `drained_with_only_copy`, and traced by a model that wrote none of the code.
- **Cause:** the host reported no pin at 25.6 s, before the template's damage at 28.8 s. Its two later VMs installed one page between them, and pinned nothing of the template.
  A release truncates the trailer without a sync, and the monitor read only the durable file, so it required the pin that had ended.
- **Fix:** a pin counts only if the file has its trailer both on the disk and in the page cache. That is also stricter: a released pin no longer excuses a missing read-back, or hides its own early release.
  The first proposal, to require only the pins of pages that the VM held, would have exempted those of deferred pages too.
- **Tests:** the planted bugs `r30_*` of `orderings/pins.rs` and `orderings/pin_evidence.rs` are still caught. The seed was not replayed with the new check, because the fixes change every timeline.
