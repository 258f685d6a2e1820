# The changelog's rollback lost every retained package

An independent tester of the operator's tools found it (A5). After a transposed file, 0.3.0 refuses the directory, and the changelog said to start it on an empty disk, one validator at a time. Each was ready at once and regained nothing.

**Cause.** 0.3.0 backfills through the seal streams, which 0.4.0 refuses.

**Why it cannot be made to work.** The released 0.3.0 cannot change. It refills only from peers that speak its protocol of seals, and it cannot store or serve a transposed shard at all. So even with that protocol restored, or with a converter for directories, the rollback loses each transposed file.

**Fix.** The step is withdrawn. The changelog now says to start the later release on a refused directory again, and never to run 0.3.0 on an empty disk beside upgraded validators.

**Tests.** `upgrade/test_refused_rollback_keeps_data.py` follows the new step. It was meant to replace the reproduction, but an independent reader refused that, since the loss remains for an operator who empties the disks anyway. So the reproduction stays as an expected failure, with a known issue.
