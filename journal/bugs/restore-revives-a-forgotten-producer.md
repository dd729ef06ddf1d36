# A restore revived a forgotten producer

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** A producer that had been forgotten and had begun again stood at its old number after a restore. Its new loads got 23G01 and were lost.

**Cause.** A backup holds both the producers' positions and their recent loads, which outlive `forget_producer`. The restore kept the greatest number.

**Fix.** The restore sends only the positions. They differ from the loads in having no user, so backups of release 0.3 are mended too.

**Test.** `RestoredLabelsTest.testForgottenProducerStaysForgotten`. Without the fix `system.producers` had other rows than at the backup.

**Cost.** An ordinary label of release 0.2 that has the form `producer:NAME:NUMBER` looks like such a load in a backup of format 3, and is not restored from one.
