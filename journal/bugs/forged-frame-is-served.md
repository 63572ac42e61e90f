# A changed frame was served, and passed verification

**Found by** a model that wrote none of the code, comparing `docs/deploy.md#security` with the format, and then on real processes.

**How it showed.** After a page in a pack was replaced and its frame's checksum recomputed, the guest read the new bytes
and `fleet verify` passed.

**Cause.** The checksum's key is the pack's id, which is in the object's key. Nothing compared the frames with the hashes
in the index, although the manifest's recorded hash covers those.

**Fix.** Each restored page is compared with its hash in the index, and a whole pack with `frames_hash`. The format is
unchanged, so released snapshots are covered too. A hash of each frame in the manifest would have covered only new ones,
and would have made manifests over four times as long.

**Cost.** One BLAKE3 hash for each restored page. An index is 32 KiB for 8 MiB of pages. It comes with a read of the
pack's first frame, and otherwise takes a request beside the first read of that pack; a background read waits for it
first. An agent keeps the hashes of a session until its load ends, and those of a template while it is in use. A pack with a
damaged index is now unreadable: falling back to the checksums would let a forger damage the index too.

**Test.** `changed_frame_with_a_matching_checksum_is_never_restored_and_fails_each_verification`.

In the reduced `idle-wave`, seed 0, cold resumes took 0.207 s at the median before and after, and 0.327 and 0.332 s at p99.
