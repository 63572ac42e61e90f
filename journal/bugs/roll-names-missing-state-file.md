# A roll referred to a state file that it had not written

Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** If the first host was `lost`, the roll said to skip it in a file that did not exist.

**Cause and fix.** Only a successful step wrote the file. A roll that fails now writes it too.

**Tests.** `roll_that_fails_at_its_first_step_writes_the_state_file`, and the case `operator/roll_names_missing_state_file`.
