# A VM that accepted no pages kept its restore

- **Found by** the model that wrote the moves away from hung drivers, by reading. Another reproduced it with a stopped VM process.
- **Symptom.** A resume got no binding while its new VM hung, although another host had room.
- **Cause.** Probes saw the age of only two driver operations: creating the VM and loading its device state.
- **Fix.** Every driver operation of a restore is tracked. The host answers `driver_stalled` if some are open and none has
  ended for 10 s. Waiting for the store does not count, and neither does a slow VM that still accepts pages.
- **Cost.** Three uncontended locks for each chunk of pages.
- **Tests.** `a_restore_leaves_a_vm_that_hangs_while_its_pages_are_installed`, and `core/hung_install_holds_restore`, also
  with `--eager`.
