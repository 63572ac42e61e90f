# A fork made the list of sessions fail

- **Found by** a model that wrote none of the code, with `lifecycle/fork_fails_session_list`: all 200 lists failed in a store outage.
- **Cause:** one child whose snapshot was not archived failed the page.
- **Fix:** the list omits such a child, which no reply has reported yet.
- **Tests:** `list_omits_a_fork_until_it_is_archived`.
