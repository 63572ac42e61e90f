# A session timed out while a proxy buffered its request (fixed)

A model that wrote none of the code found it with `lifecycle/slow_proxied_request_is_not_activity`. A write of 60 KiB at 6 KiB a second got 409, and
its session was deleted.

**Cause.** The coordinator and the E2B adapter read a small body whole, to repeat it after a migration. No host saw the request meanwhile.

**Fix.** Both read ahead only for a bounded time, and then stream.

**Cost.** A slow request is not repeated after a migration.

**Test.** The script.
