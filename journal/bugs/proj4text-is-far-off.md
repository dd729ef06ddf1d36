# A listed proj4text was far from its SRID

**Found by** the list of known faults of 7e613a31.

**How it showed.** At the middle of their areas, 1,217 of 8,780 systems put a point more than a centimetre from where their SRID puts it, and some by hundreds of metres.

**Cause.** A PROJ string has room for one Helmert shift. A transformation by SRID chooses among shifts and grids for each place. [The earlier fix](proj4text-lacks-the-datum.md) had done what one shift can do.

**Fix.** The listed string of such a system ends in `+title=EPSG:N`, and that exact string means the SRID. PROJ ignores the title, and so does Geoquilt once the string is edited.
Recognising strings without a title lost: several datums share one, and PostGIS would have given other answers for the same text.

**Test.** `TransformationTest.testEveryListedTextTransformsAsItsSridDoes` listed those 1,217 without the fix. It then had a centimetre for all systems. One in degrees, 5499, stays a metre off, as in PostGIS, so those now have the manual's metre.

**Cost.** Two listed strings are refused wherever their SRIDs are. Other programs still see one shift. A `spatial_ref_sys` to which a user had added rows is a stored table, and keeps its old strings.
