# `proj4text` lacked the datum's shift

**Shown by** `proj4text-lacks-the-datum`, found by an independent test of clients. `ST_Transform(geom, proj4text)` was 108 to 172 m off for Britain, the Netherlands, Belgium and Spain.

**Cause** The list showed GDAL's strings, which have no shift if a datum has several. Such a string is taken for WGS 84.

**Fix** `CrsTables` adds the Helmert shift that covers most of the system's area, to 1,501 strings. They cannot be PostGIS's own, whose table is under another licence and has no shift for hundreds of systems that need one.
Of 4,765 systems, at the middle of the area, 897 had been over 25 m from what PostGIS's string gives, and now 387. In 360 of those, PostGIS's is itself as far from the transformation by SRID.
Of the other 27, three got no shift. In those of the 24 that were looked at, the middle lies outside the shift's area, where a transformation by SRID applies none.

**Test** `TransformationTest.theListedTextHasItsDatumsShift`.

**Cost** A gateway reads the table of shifts, 4.5 MB of text, when the list is first asked for; not measured. `srtext` still has no `TOWGS84`; it names the datum.

**Attacked** by an independent test, at 49aeada9. For 326 systems with a shift, Geoquilt and PostGIS gave the same point from the listed string within 5 cm, and 315 lay within 25 m of PostGIS's transformation by SRID (three others are in grads, eight were 38 to 201 m off, the kind of remainder that the note admits).
