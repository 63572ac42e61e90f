# The directory of another cluster's ended VM made each restart of an agent fail restores

Found by a model that wrote none of the code, testing the fixes of host registration. A regression of `foreign-vms-exceed-capacity.md`.

**How it showed.** The only host had the directory of an ended VM of a former cluster. At each restart of its agent, the creates
and resumes in flight got 503. No data was lost.

**Cause.** The registration named each VM that has a process or files. No agent removes another cluster's files, so the host
waited for its inventory after every start, and its starting VMs had no host to move to.

**Fix.** The agent looks up the VMs of other clusters first, and omits those without a process, as its inventory does. A lookup that
fails or takes 2 s keeps its VM. The agent does not know its cluster before it registers, so it takes that of its log position;
without a position it looks up every VM.

**What stays.** A running VM of another cluster still has this effect, because it takes capacity. So does the first registration with a new cluster.

**Cost.** One lookup for each such VM before the registration.

**Tests.** `files_of_an_ended_vm_of_another_cluster_delay_no_placement`; the case `core/stale_directory_fails_resumes`.
