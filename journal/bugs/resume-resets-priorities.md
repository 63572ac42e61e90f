# A resume resets the priorities in a guest that is only busy

**Found by:** A model that wrote none of the code, testing the latest fixes.

**Symptom:** With 150 busy loops, real-time policies and negative nice values were gone after a resume.

**Cause:** Process 1 competed with every loop, so its handshake was late, and the guest got SysRq-N.

**Fix:** Its channel's thread has the nice value -20, which the agent and commands do not inherit. Existing templates keep
the bug, and so does a guest with many busy loops at that value, or one that has received SysRq-N.

**Test:** `reboot_is_answered_for_the_guest_and_only_the_channel_has_priority`, and the case `qemu/resume_resets_priorities`.
