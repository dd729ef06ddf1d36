# A failed export left old and new files mixed

**Shown by** `failed-export-replaces-some-files`: the third file's sync failed after two had been renamed.

**Found by** the review of 2ac506ec.

**Cause** `Export.toFiles` published the files one by one.

**Fix** `AtomicFile.publishAll` syncs all, keeps each predecessor under a second name, renames, and puts the predecessors back on any failure. A single file goes the same way.

**Test** `ExportEffectsTest.ifOneFileCannotTakeItsPlaceNoneDoes`.

**Cost** Without hard links the old files are copied. A process that is killed between two renames still leaves a mixture, with the old files under hidden names.
