# Three wrong or refused replies (open)

Models that tested earlier fixes named them. None loses data. Each has a `should_panic` test, and the fixes below were considered but not built.

| Bug | Cause | What a fix needs | Test |
|---|---|---|---|
| A failed create and an identical successful one both get 201 | A lagging replica applies the failure and the second create together, and finds a session that equals its request | The index of a session's create in its record. The index of its run also changes when a restore moves. | `failed_create_does_not_get_201_for_an_identical_later_one` |
| E2B's `list` gives 400 for a template's tag | A session records its build, and not the tag that named it | That tag in the record. Comparing builds gives a wrong list once the tag has moved, and metadata would omit older sandboxes. | `list_filters_by_the_tag_of_a_template` |
| The Rust client fails a reply with a later variant | Its enums are those of the state machines | Types of its own with an unknown variant. An event's `cause` has one, and now uses it. | `later_health_of_a_host_is_decoded` |

The report that a batch's first request ignores `--timeout` did not reproduce: with a stopped store, `batch delete` and `batch create` ended after 3.1 and 3.0 s of 3.
The flag also sets `transfer_timeout`, which limits that request. The manual now says so.
