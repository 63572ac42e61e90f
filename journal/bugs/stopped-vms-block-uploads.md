# Stopped VMs blocked every upload of their host

**Found by** a model that wrote none of the code, testing the data path on real processes.

**How it showed.** With 16 VMs stopped during their uploads, a running VM's checkpoint got no answer.

**Cause.** A batch that waited for its VM released its slot of the window, but kept 16 MiB of the 256 MiB of upload memory.

**Fix.** It releases both after 1 s, and acquires them again once the pages have arrived. Each upload can thus exceed the budget by
one batch of 8 MiB.

**Rejected.** Cancelling and repeating the read: on a slow disk it would never finish.

**Tests.** `captures_that_do_not_answer_hold_no_upload_memory`, and the case `data/stopped_vms_block_uploads`.
