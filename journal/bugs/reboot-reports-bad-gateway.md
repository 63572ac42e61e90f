# `POST reboot` through the adapter gives 502 after rebooting

**Found by:** A model that wrote none of the code, testing the latest fixes.

**Symptom:** The guest rebooted, and a caller that repeats a 502 would reboot it again.

**Cause:** The supervisor's response lacked the guest agent's header, so the adapter took it for a proxy's failure.

**Fix:** Both its 200 and its 412 have that header.

**Test:** `reboot_is_answered_for_the_guest_and_only_the_channel_has_priority`.
