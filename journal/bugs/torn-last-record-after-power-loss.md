# A torn last record kept the cluster from starting

**Shown by** `torn-last-record-after-power-loss`: a page of the last, unacknowledged record was missing on two coordinators. Both copies counted as damaged, and both remedies discarded them whole.

**Found by** the review of 2ac506ec.

**Cause.** `ZooKeeperDirectory.examine` took any bad checksum for damage. But all coordinators write the same record at the same moment.

**Fix.** Bad bytes at the end of the last log, with no good record after them, are cut off, and the copy is merely old. A bad record before good ones may have been acknowledged, so it is still damage.
If the others cannot replace such a copy, `--force-recover` now keeps it up to the last state that can be verified, and the original in `zookeeper/damaged`.

**Test.** `PowerLossTest`.

**Cost.** A start reads the last log once more. Damage to the very last record cannot be told from a tear; with a single coordinator, that commit is then missed only if a node remembers it.

**Attacked.** Someone who did not write the fix read it, and restarted killed coordinators; no log was torn on purpose. By the code, a last log without any good record is deleted as torn, whatever destroyed it.
Another found that a [forced start that failed half way](failed-salvage-loses-the-damaged-copy.md) lost the damaged copy, which is mended.
