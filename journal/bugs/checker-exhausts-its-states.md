# The history checker gave up after seven writes of unknown outcome

Found by repeating the tests on a loaded machine: `a_short_run_keeps_every_promise` failed with "the audit compared
nothing". One `swarm` seed had failed in the same way.

**Cause.** The checker kept one state for each order of the unknown writes, each with its own undo log, so seven writes
exceeded its 4,096 states. Almost all orders give the same contents. Until an audit that compares nothing became a failure, this
had passed unnoticed.

**Fix.** States with the same contents and the same applied writes are one. The undo logs became one graph, in which a state has
each of its possible predecessors, so a rollback is checked as exactly as before. About 14 unknown writes now fit.

**Options that were rejected.** A higher limit gains one write for each factor of eight. Having the load read after each unknown
write would change the workload. Treating a gap as an unordered block accepts rollbacks to orders that a read has ruled out.

**Tests.** `orders_of_disjoint_unknown_writes_count_as_one_state`, and `rollback_keeps_a_prefix_of_an_order_that_was_possible`,
which the former checker passes too.
