# An aborted migration returned a later one

- **Found by** reading each route that changes something, after [a create had the same fault](failed-create-returns-other-session.md).
- **Cause:** the handler accepted any completed migration from its epoch. A lagging replica can apply an abort and a migration to another host before the handler looks.
- **Fix:** a request with `host` succeeds only on that host.
- **Test:** `aborted_migration_does_not_return_a_later_one_to_another_host`.
