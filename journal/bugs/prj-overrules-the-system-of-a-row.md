# A .prj overruled a row's own system

**Shown by** the case `prj-overrules-the-system-of-a-row`: a site was stored 470 km from its place.

**Found by** an independent test of the fixes to files.

**Cause.** Each kind of declaration had been added with its own precedence, and a `.prj` counted as the user's option.

**Fix.** There is one rule now: all declarations that can mean a row's coordinates must agree, or the row is bad. A projected system never means a longitude and a latitude, and otherwise goes before a datum.

**Test.** `DeclaredPlacesTest.testDeclarationsThatDisagreeAreRefused` failed without the fix.

**Cost.** None.
