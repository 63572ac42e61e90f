# The first step of the upgrade broke the agents that were still running

Found by a model that wrote none of the code, testing the operator's procedures.

**How it showed.** After "install the new binary everywhere", every QEMU resume failed with "missing field `boot_timeout`".
A stand-in VM started and acknowledged writes, but its agent could not decode its captures.

**Cause.** An agent of 9804ebf starts VMs from the path of its executable, and the new VM program did not check its agent.

**Fix.** The procedure installs the binary while the nodes are stopped. A driver passes its revision in the VM's
environment, and a VM without it refuses to start and names the cause. The control protocol's version cannot rise, because a new
agent adopts earlier VMs.

**Cost.** An operator who installs first gets 503 for each resume and create until the agents are restarted.

**Tests.** `vm_refuses_an_agent_of_an_earlier_release`; the case `operator/upgrade_step_one_breaks_running_agents`, also with
`--install-first` and `--qemu`. The first version of the case installed first and expected a resume to succeed, which the released agent cannot do.
