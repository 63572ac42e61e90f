# Nothing expired after an import (fixed)

A model that wrote none of the code found it with `operations/import_disables_expiry`. New sessions ignored both kinds of expiry, for good.

**Cause.** The leader required a whole history, which an import never regains. That hid the return of cancelled expiries.

**Fix.** From rules version 6 on, every expiry in the state is a confirmed one, so the leader requires only the finished comparison of the log.

**Cost.** The switch removes the expiry of sessions that are older than an earlier import.

**Test.** `switch_removes_an_expiry_that_an_earlier_import_has_brought_back`.
