# Many tables used up the workers' descriptors

**Found by** an independent test of growth.

**How it showed.** Under a limit of 1,024 open files, about 900 tables of one row stopped all mirrors together. They did not start again, even after the tables had been dropped.

**Cause.** Each segment held a descriptor for as long as it existed, and a start opened all segments before the log.

**Fix.** A segment is now open only in name. `DescriptorCache` lets all of them together hold half of the process's limit, and a file that has given its descriptor up is opened again when it is read. Every block is checked against the footer that was read at first, so a file that was replaced meanwhile counts as damaged, as it did before.
A lack of descriptors closes all idle ones. If that does not help, the read fails with 58030 and not as damage, since otherwise all mirrors would set the same sound files aside.

Refusing a table once descriptors run short was the other option. It would not have let a cluster start whose limit was lowered, and merges and open transactions make files too.

**Cost.** Each read of a block from the disk takes a shared lock of its own file. Below half of the limit nothing is ever closed.

**Test.** `DescriptorCacheTest` has six threads read 200 files at random through a system that grants 14 descriptors. It tests a new class, so it could not be run without the fix. The finder's case failed on release 0.5, and now starts again with 1,500 tables.
