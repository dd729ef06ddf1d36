# Another cluster's segment was adopted in the upgrade from 0.1

**Shown by** `foreign-segment-of-release-0.1`: with one of three files replaced, `sum(n)` was 100, and 66600 once another worker was down.

**Found by** the review of 2ac506ec.

**Cause.** Segments of 0.1 name no cluster, and the catalog knows only a part's types, number of rows and extent.

**Fix.** Before it joins, a worker that has adopted segments asks the other replicas for digests of the same keys (`AdoptionVote`). A file that is contradicted where none agrees becomes a stray, and is repaired from the others; of two that disagree with no third, both do. With no other replica running within 20 s there is no evidence, and the file is served as before.

**Test.** `UpgradeTest.aSegmentThatTheOtherReplicasContradictIsNeverServed`.

**Cost.** The upgrade reads each row at least twice more (not timed), and a worker whose peers are all absent starts 20 s later. A new call between workers.

**Attacked.** Someone who did not write the fix upgraded a sound cluster of five workers with points, giants, empty and far shapes, geographies and deleted rows: no file was set aside, and nine answers were as before.
