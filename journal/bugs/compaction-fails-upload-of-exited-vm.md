# Compaction failed an upload whose changed pages were all stored

A model that tested disk faults listed it as a lead.

**How it showed.** In a test of the engine. Compaction reads clean pages from the VM. If the disk had
lost one of them, the VM exited, the upload failed, and writes that were in the store were rolled back.

**Cause.** An error of this optional step ended the upload.

**Fix.** After the VM's exit the snapshot keeps its parent's packs.

**Test.** `vm_that_exits_at_a_clean_page_is_saved_without_compaction`.
