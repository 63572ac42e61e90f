# An update of a setting got 200 and was dropped

- **Found by** a model that wrote none of the code, with `lifecycle/concurrent_setting_is_dropped`: 116 to 143 of 200 races with a conditional update.
- **Cause:** two handlers and three client methods took a stale generation for "ordered just before the other update". That order does not exist if the other is conditional, or is an import.
- **Fix:** `commit_setting` and `Client::update_setting` repeat with the new generation. Each conflict costs a commit. The client fails if an attempt's outcome is unknown, since its repeat could revert the update that followed it.
- **Tests:** `coordinator_applies_an_update_that_another_has_overtaken`, `client_applies_an_update_that_another_has_overtaken`.
