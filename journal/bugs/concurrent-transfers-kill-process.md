# Concurrent transfers made the guest's kernel kill a command

**Found by:** A model that wrote none of the code, testing the E2B adapter and the guest agent.

**Symptom:** 100 uploads of 2 MiB, or 100 downloads of 10 MiB, in a guest with 100 MiB available. The agent grew to 147
MB.

**Cause:** Each transfer had several buffers of up to 408 KiB in the agent, two sockets whose buffers grow to megabytes,
and a share of 64 MiB of windows in the init.

**Fix:** The agent reads 32 KiB at a time and queues at most 128 KiB, which also bounds a request's head. The sockets
between the init and the agent have buffers of 64 KiB, and the windows grow by 4 MiB in total. The cost, in three samples
under emulation on a busy machine: 30 MiB took 2.5 to 4.5 s to upload instead of 1.4 to 2.0 s, and 1.3 to 2.5 s to
download instead of 0.7 to 0.9 s.

**Test:** `connection_buffers_little_of_a_transfer`, and the cases `e2b/concurrent_uploads_kill_process` and
`e2b/large_downloads_kill_process`.

**Rejected:** A limit on concurrent transfers, with which unread downloads would block all others.
