# Small wrong answers of the catalogs

**Shown by** No case. `pg_get_serial_sequence`, `to_regclass('t_id_seq')`, `indkey[0]` and the length of a `char(n)` in `information_schema.columns` were NULL. `relispopulated` was always true, `information_schema` listed materialised
views, and `obj_description` ignored the catalog that it was given.

**Cause** Each was left out as something that no tool read.

**Fix** Each is PostgreSQL's. `indkey` is still an array that starts at 1, and the parser adds one to a subscript that is a plain number; a computed one usually comes from `generate_subscripts`, which starts at 1 too.

**Test** `CatalogForToolsTest.sequencesLengthsAndMaterialisedViewsAreShownAsInPostgresql` and `theColumnsOfAnIndexAreCountedFromZero`.

**Cost** None.
