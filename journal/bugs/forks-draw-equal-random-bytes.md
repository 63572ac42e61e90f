# Forks draw equal random bytes

**Open.** The expected failure is `guests/forks_draw_equal_random_bytes`.

**Found by:** A model that compared the documented caveats with the promises.

**Symptom:** A busy process in a guest with two CPUs repeated 64 and 275 draws of 8 bytes among three forks, in two runs. With one CPU three runs
repeated none: the init has the nice value -20, and preempted the process. That is likely, not certain.

**Cause:** The kernel's generator is part of the snapshot, and the init reseeds it only after the CPUs have started.

**Options,** of which none was built:

| Option | Why not |
|---|---|
| Reseed before the init configures the network | It only shortens the race. |
| QEMU's `vmgenid` device | Linux reseeds from a work queue, which another CPU can also overtake, and saved snapshots lack the device. |
| Freeze the guest's processes until the reseed | This closes the race. But any checkpoint can become a fork's base, so every capture would wait for the guest, and a hung one could not be saved. |

No option reaches a generator in user space.
