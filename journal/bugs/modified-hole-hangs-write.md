# A partial write to a modified hole never ended

A model that wrote none of the code found it on real processes.

**Symptom.** After another program had changed a byte of a page that the guest had never written, a write of 5 bytes there had no answer in 20 s, and the VM used a whole core.

**Cause.** Only a read asked for the repair of a lost page, and the read that precedes a write skips holes. The write failed its checksum, found no repair to wait for, and was repeated at once.

**Fix.** A write that fails with `LOST_PAGE` asks for the repair too.

**Test.** `migration/modified_hole_hangs_write`, which CI requires.
