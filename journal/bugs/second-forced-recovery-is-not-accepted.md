# A forced recovery on a disk from before another was not accepted

**Found by** an independent test of recoveries.

**How it showed.** A cluster had had a forced recovery. Its coordinator came back on an older disk, and was forced. The other nodes still stopped with "the catalog went back", and advised the option that had just been given.

**Cause.** A node accepts a loss if the catalog has had more recoveries than it has seen. The old disk had lost that count too.

**Fix.** Such a node writes its count into the catalog, and waits up to 5 s. A running coordinator that was started with `--force-recover` then adds recoveries until there are more. See `RecoveryCatchUp`.

Comparing the recoveries' random tokens lost twice over. Tokens have no order, so the abandoned history's disk would be believed without any force. And each recovery starts a timeline and skips ids, so two histories with equal counts use the same numbers for other rows.
A mark in the catalog that says "forced" lost too, since a copy of the disk would carry it. Only the running process knows it.

**Test.** `OldCatalogTest.testDiskFromBeforeOtherRecoveriesIsAcceptedOnlyWhenForced`. Without the fix the worker did not start.

**Cost.** After any forced recovery, a node takes 5 s longer to refuse a catalog that went back.
