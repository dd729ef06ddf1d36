# Read errors that passed set all replicas aside for good

**Shown by** `passing-read-errors-lose-a-table`: after seconds of EIO on a shared disk, all three sound files were `.corrupt`, and stayed so.

**Found by** the review of 2ac506ec.

**Cause.** Nothing ever read a corrupt file again. Besides, a part's second corrupt file replaced its first, any repair or trim of the part deleted it whatever keys it held, and the upgrade from 0.1 skipped a file whose read failed.

**Fix.** A worker that lacks rows which no peer gives salvages them from its corrupt files (`Salvage`), also those that an earlier release set aside. Such a file is deleted only when a sound segment here covers its keys, its part has all its replicas, or the part is discarded. A failed read stops the upgrade, which the next start resumes.

**Test.** `DamageTest.soundFilesThatWereAllSetAsideComeBack`, `SalvageTest.noCorruptFileIsLostToAnotherOrToARepairOfOtherKeys`, `SegmentMigrationTest.aFailedReadStopsItAndSkipsNoFile`.

**Cost.** A corrupt file keeps its room while a replica of its part is down, and salvage needs room for a copy of it. Inventories and discards have a new field. A segment of 0.1 that can never be read must be moved away before its worker starts.

**Attacked.** Someone who did not write the fix read when corrupt files are deleted, and saw them stay while their parts lacked rows; passing read errors were not injected again. Later, five workers were started while all their reads failed, and they failed for 130 s: no answer was wrong, no load was acknowledged, and all rows came back. Files that 0.1 had set aside [did not](corrupt-files-of-release-0.1.md), and now do.
