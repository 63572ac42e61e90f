# The manual called a wrong cluster id harmless, also in a region

Found by a model that wrote none of the code, on real processes.

**Symptom.** The replicas of cell 2 were started with `--restore-cluster` and the id of cell 1, whose only host had lost its lease. They recovered cell 1, and its own replicas stopped. Cell 2's
sessions needed a rollback after the second attempt. While a host of cell 1 had a lease, the recovery only waited for it, and the second attempt lost nothing.

**Cause.** The manual took the id from the bucket's keys, and said that a wrong one does no harm. Cells share a bucket, so another id there is that of a live cluster. A recovery is meant to
replace the replicas of the id that it is given, and cannot tell this from a move to new addresses.

**Correction.** The manual names `cell list` as the source of a cell's id, and states the effect of another cell's. The product is unchanged, so there is no test.
