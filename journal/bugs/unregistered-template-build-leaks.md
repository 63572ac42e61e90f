# The objects of a failed build stay if its name is never registered

**Found by** the model that fixed `interrupted-template-build-leaks.md`. Another model then showed it on real processes.

**How it showed.** A pack of an interrupted `template build` remained after 30 sweep intervals.

**Cause.** The sweep lists only registered templates, because nothing distinguishes a failed build from a running one.

**Open.** No fix was tried. A build with the same name lets the sweep delete the objects. A fix that waits for a minimum age must
also set that age in the case.

**Test.** The case `operator/unregistered_template_build_leaks`, an expected failure.
