# A .prj was obeyed only for three extensions

**Shown by** the case `prj-of-a-psv-file-is-ignored`: `sites.psv` was loaded as WGS 84.

**Found by** an independent test of the fixes to files.

**Cause.** Text is recognised by its content, but its companions were found by a list of extensions.

**Fix.** Any file has the companions of text, unless its extension is that of another format.

**Test.** `DeclaredPlacesTest.testPrjIsObeyedWhateverTheTextIsCalled` failed without the fix.

**Cost.** None.

**Left.** `sites.csv.prj` is not found, as in GDAL. Nor is `SITES.PRJ` in a bucket that forbids listings.
