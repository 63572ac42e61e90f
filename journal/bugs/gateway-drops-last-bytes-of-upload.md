# The gateway drops the last bytes of an upload

**Found by:** A model that wrote none of the code, with uploads that end at the edge of the gateway's window.

**Symptom:** The server read 131,070 of 131,072 bytes, and then a regular end.

**Cause:** With window scaling, the advertised edge can retreat by 3 bytes. smoltcp 0.14 trims a segment to that edge, and
still accepts its FIN.

**Fix:** The gateway passes the data and the FIN as two segments. The stack ignores a FIN that follows a hole, and the guest
repeats the rest. A buffer below 64 KiB would avoid only this trigger, and halve the window.

**Test:** `final_segment_that_exceeds_the_window_does_not_end_the_upload`, and the case `guests/gateway_drops_last_bytes_of_upload`.
