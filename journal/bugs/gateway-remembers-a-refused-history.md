# A gateway joined the history that its coordinator refused

**Shown by** `CatalogForksTest.aRestoredDirectoryIsNotOverwrittenByAQuorumThatRunsOnOldOnes`, once, on a busy machine; it has no case. The start on the restored directory failed with "the catalog went back to before version 0".

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** Read from the code: the gateway beside a coordinator starts with it, and used the other servers while its own had yet to be admitted. It then remembered their history, and refused the right one.

**Fix.** It connects only once its coordinator's server votes.

**Test.** That test, which showed it only by chance.

**Cost.** Such a gateway does not start while its own coordinator is out of the quorum.

**Attacked.** Someone who did not write the fix read it, also for an outside ensemble and a first start, and found nothing.
