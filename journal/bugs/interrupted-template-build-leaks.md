# The objects of an interrupted template build were never collected

Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** A pack of an interrupted upload remained after 30 sweeps and a successful build of the same name.

**Cause.** The sweep listed only sessions.

**Fix.** The leader lists each registered template once per sweep, and deletes its other uploads. A name is registered
only once, so those can never be used.

**Remains.** An upload whose name is not registered needed [another fix](unregistered-template-build-leaks.md). All uploads stay in a cluster
that was restored: a session whose manifest is unreadable for now can refer to one that the backup lacked.

**Tests.** `other_uploads_of_a_registered_template_are_swept_unless_the_cluster_was_restored`, and the case
`operator/interrupted_template_build_leaks`.
