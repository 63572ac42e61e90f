# On a slow store an agent's memory grew far beyond its budgets

Found by a model that wrote none of the code, testing scale.

**How it showed.** At 200 kB/s an agent grew by 1,899 MiB while 57 MiB arrived.

**Cause.** A download collected its chunks until the body ended. Each chunk of a few bytes kept one of hyper's read buffers.

**Fix.** Each chunk is copied into one buffer of the declared length. The chunks were copied at the end before, so this
costs nothing.

**Tests.** `chunk_is_released_before_the_next_one_is_read`, and the case `core/slow_download_exceeds_buffer_budget`.
