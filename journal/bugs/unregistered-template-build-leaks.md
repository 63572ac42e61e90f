# The objects of a failed build stay if its name is never registered

**Found by** the model that fixed `interrupted-template-build-leaks.md`. Another model then showed it on real processes.

**How it showed.** A pack of an interrupted `template build` remained after 30 sweep intervals.

**Cause.** The sweep lists only registered templates, because nothing distinguishes a failed build from a running one.

**Fix.** The leader lists all uploads every 6 hours by default. For one that is unchanged since the previous listing it commits
`AbandonUpload`, and only then deletes it. The log orders that command and the registration, and refuses the later of the two, so
the timer decides only whether a paused build must be repeated. A backup can lack the command, so an object records it too, and a
restored cluster reads that before a registration.

**Cost.** 32 listings, and for each failed build one entry in the state and one small object, both for ever.

**Remains.** A restored cluster collects no upload, and neither does one whose leader never stays up for two listings.

**Rejected.** An age alone, after which a paused build would register a template without packs. Checking the objects at the
registration, which races with the delete. A lease that the build renews: the builds of earlier releases have none.

**Tests.** `idle_upload_of_an_unregistered_name_is_deleted_and_can_never_be_registered`, `upload_that_grows_is_kept` and the
case `operator/unregistered_template_build_leaks`.
