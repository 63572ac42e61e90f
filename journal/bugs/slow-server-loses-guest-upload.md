# A slow server loses the end of a guest's upload

**Found by:** A model that wrote none of the code, with a server that read 4 kB/s.

**Symptom:** The guest closed its socket without an error. The server got 262,144 of 400,000 bytes, and a reset.

**Cause:** Once the guest's connection had ended, the host's socket had 60 s to deliver its queue, whatever its progress.

**Fix:** That state has no timeout, like the states before it. The kernel fails the socket of a dead server. A timeout from
the last progress was rejected: a slow reader opens its window only every 64 KiB or more.

**Cost:** A live server that never reads keeps one of the guest's 512 connections until an eviction.

**Test:** `queued_bytes_of_a_closed_connection_wait_for_a_slow_server`, and the case `agent/slow_server_loses_guest_upload`.
