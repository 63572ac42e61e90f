# A restarted agent outgrew its memory reserve

- **Found by** a model that wrote none of the code: an agent rose from 1.1 to 4.5 GiB after a restart, with up to 522 threads. `limits/restarted_agent_outgrows_memory_reserve` repeats it.
- **Cause:** a burst of disk calls added hundreds of threads to tokio's blocking pool. Compute jobs and reads then rotated through all of them, which kept them alive, and the allocator keeps freed buffers for each thread.
- **Fix:** compute jobs have their own pool, with one thread for each core, and a read's buffer is allocated by its caller. A lower limit on the shared pool was rejected: calls that a stalled disk blocks would then stop all compute jobs sooner.
- **Tests:** `compute_uses_one_thread_per_core_after_a_burst_of_blocking_calls`. On 4 cores the script measured 294 MiB before the restart and 292 MiB after it.
- **Cost:** none was seen.
