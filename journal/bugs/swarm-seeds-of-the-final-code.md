# Failing `swarm` seeds at 6176db35

Open, and none has a directed test. A sweep from seed 6000000 was stopped after nine minutes, some time after it had reported seed 6016019. Replay one with `sandplane sim --scenario swarm --seed N`.

| Seeds | Check | What is known |
|---|---|---|
| 6000359 | `answered_writes_not_saved` | Probably the checker. VM 2 of session `r0-2` was lost with two unsaved writes, and the client accepted the rollback. The rollback's VM was activated at 91.3 s, and evicted before it ran. At a second recovery the monitor still compared the saved snapshot with the answers of VM 2. |
| 6012990 | `drained_with_only_copy` | [An error of the monitor](monitor-counts-released-pin.md). It was first taken for a possible loss: the host stored the template's pack again from its cache at 19.0 s. A fault damaged the template's frames from 28.8 s, the drain began at 29.5 s, and the host was `drained` at 30.9 s. Whether its scrub read the pack before that damage was not established. |
| 6002559, 6015699, 6016019 | `not_recovered` | The recovery is still in `Archiving` at its bound. Earlier seeds stayed in `Fencing`. |
| 6001039 | `needless_expiry` | Session `family-5` became unreachable although no fault ended its lease. |
