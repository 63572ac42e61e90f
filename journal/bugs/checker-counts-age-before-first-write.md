# The checker counted `max_unsaved_age` from before the first write

Found by `swarm` seed 1010898 at 4c23ed1c and 90c3368c (`max_unsaved_age_exceeded`). The system was right.

**Cause.** The check counted from the reply to a checkpoint, at 63.589 s, and its guest writes twice a second. The host found no dirty page at
63.706 s, so the oldest unsaved write was later than that. Its capture at 66.647 s was within three quarters of the bound of 4 s.

**Fix.** The check counts from the first write that the checkpoint lacks, to 5 ms.

**Test.** The seed passes, and the check still catches `r23_age_omits_upload_time`.
