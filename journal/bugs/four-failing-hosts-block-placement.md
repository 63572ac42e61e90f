# Four hosts that failed restores blocked every create and resume

- **Found by** a model that wrote none of the code, testing placement with read-only VM directories. No release has it.
- **Symptom.** Each request tried the same four empty hosts and got 503, although a fifth had room. All stayed `healthy`.
- **Cause.** [An earlier fix](restores-that-could-not-move.md) marked a host only once another had completed the same
  restore. A request ends after four placements, and its list of failed hosts ended with it.
- **Fix.** The failure that uses up the placements marks all of the request's failed hosts, if a healthy host is untried. So
  failures never mark the last healthy host. A damaged read of a template that is confirmed as damaged marks none.
- **Cost.** As in rules version 3, the request that finds four such hosts gets 503, and the marks last about 3 s. A template
  that fails everywhere without being damaged marks four hosts for each create.
- **Rejected.** Marking at once for errors that are local to a host: a damaged read or a VM's exit can be local too, and
  four such hosts would still block placement. Keeping the list in the session: a client that retries with a new id has none.
- **Tests.** `create_avoids_the_hosts_on_which_an_earlier_one_ran_out_of_placements`,
  `failed_create_marks_no_host_if_none_is_untried_or_its_template_is_damaged`, and `core/four_failing_hosts_block_placement`.
