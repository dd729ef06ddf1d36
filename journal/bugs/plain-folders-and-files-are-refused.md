# Seven ordinary files and folders were refused

**Shown by** the case `plain-folders-and-files-are-refused`: each had loaded in 0.3.0.

**Found by** an independent test of the fixes to files. Those fixes had caused it.

**Cause.** `_README.txt` and `_manifest.json` counted as data, and any `meta.xml` was parsed. `id, count` over `1,5` counted as ambiguous. Degrees beside a projected system, and `D_WGS_1984`, were not understood.

**Fix.** The first two are left out with a note, and a descriptor needs a `core` element. A comma is doubted only beside a tab. [Degrees stay degrees](degrees-are-read-as-metres.md), and ESRI's prefixes are ignored.

**Test.** `PassedOverFilesTest.testWorkFilesAndDocumentsAreNamedAndLeftOut`, `FaithfulValuesTest.testLoneColumnIsNotCutAtItsDecimalCommas`, and `DeclaredPlacesTest.testDatumMayBeNamed` and `testProjectedCodeDoesNotGovernDegrees`. All failed without the fixes.

**Cost.** None.
