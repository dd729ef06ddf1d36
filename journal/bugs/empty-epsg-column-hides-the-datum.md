# An empty column of codes hid the datum

**Shown by** the case `empty-epsg-column-hides-the-datum`: a site was stored 460 m from its place.

**Found by** an independent test of the fixes to files.

**Cause.** Only the first column of systems was read.

**Fix.** All are read, under [one rule](prj-overrules-the-system-of-a-row.md).

**Test.** `DeclaredPlacesTest.testEveryColumnOfSystemsIsRead` failed without the fix.

**Cost.** None.
