# A coordinator with a rotten log neither served nor stopped

**Shown by** `faults/check --seed 4401 --upgrade-from` on db26b977, which failed with `stuck healing`. Found by the author, in the project's own check.
Bits had flipped in the log of coordinator 3 while it ran. A minute later coordinator 1 was killed and 3 was cut off. Nothing was served for three minutes, until the check restarted all nodes.

**Cause.** ZooKeeper reads its log again when it has lost its quorum. That failed, and it tried again twice a second, for ever. `FailStopPeer` guarded every change of the copy, but not this read.
Coordinator 1 took the two for a running quorum, one of which lacked its commits, and refused to start.

**Fix.** The read is guarded too, so the coordinator stops. Its next start finds the copy damaged, and has it replaced from the others.

**Test.** `EmbeddedZooKeeperTest.whenItsLogHasRottedUnderIt`.

**Cost.** A read error that would have passed now costs a restart. Nothing looks at a running coordinator's log, so such damage still shows only at the next election.

**Attacked** by an independent test, at 5926286a. With a bit flipped in a running coordinator's log under inserts, it stopped at the next election and was replaced with no acknowledged row lost, also while another was killed; with two rotten logs both stopped, and it took `--force-recover`.
