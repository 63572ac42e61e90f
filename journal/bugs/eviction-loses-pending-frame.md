# An eviction loses a pending frame, and its sender hangs

**Found by:** A model that wrote none of the code, which paused the gateway before each eviction.

**Symptom:** A UDP socket's send queue grew with each eviction, until `sendto` blocked for good.

**Cause:** The device state omits the card's pending frame, so the restored guest never got its completion. A freeze kills
the gateway first, so nothing emptied the link.

**Fix:** That of [the unloadable snapshot](network-card-unloadable-snapshot.md), which needs no gateway. A guest that has
already lost a frame keeps one descriptor less until it reboots.

**Test:** `capture_leaves_no_frame_pending`, and the case `guests/eviction_loses_pending_frame`.
