# A .prj's code overruled its own unit

**Shown by** the case `prj-code-overrules-its-unit`: a file in feet that still named the metric system was stored 1,000 km off.

**Found by** an independent test of files.

**Cause.** `CrsIdentifier.identify` returned the code without comparing a number.

**Fix.** A code counts unless a unit, an ellipsoid or a parameter contradicts both listed texts of that system. GeoPackage and FlatGeobuf get the same check.
Requiring full equivalence would refuse sound files, since writers name their parameters differently. Of 3,594 texts that pyproj wrote for 1,200 systems in three dialects, none was refused.

**Test.** `CrsIdentifierTest.testCodeDoesNotOverruleANumber`. Without the fix, all four edited texts kept their code.

**Cost.** None.

**Left.** Such a file is refused, and not converted. Of WKT 2 only the axes' unit is compared, and PROJJSON's code is still believed.
