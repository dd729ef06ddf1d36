# A damaged layer outlived its repair

**Mended.** The simulation found it with seed 1512, once the stricter quorum had changed what that seed draws. A worker kept a file of tombstones that nothing read. No answer was wrong.

**Cause.** A layer had lost its file of rows, and the repair had copied its versions as two layers. A layer went only when a single other one covered it. A merge usually makes such a layer, but none was due beside a much larger load.

**Fix.** A layer also gives up the keys at which it has lost a file, once the sound layers together have all its versions there.

**Test.** `SalvageTest.testDamagedLayerGoesOnceSeveralCopiesReplaceIt`, and that seed. Both failed without the fix.

**Cost.** Each change of a manifest looks once more at its layers' files.
