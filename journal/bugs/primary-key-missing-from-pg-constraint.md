# Drivers found no keys, and could not split or send shapes

**Shown by** the blocks `primary-key-missing-from-pg-constraint` and `geometry-array-delimiter`; and pgJDBC 42.7.15, whose look-up of any type failed for want of `pg_is_other_temp_schema`.

**Found by** the review of 2ac506ec.

**Cause** `pg_constraint` was empty, `_pg_expandarray` was a stub, and `typdelim` was a comma for every type.

**Fix** `PgConstraints` lists keys and checks, a primary key has its index in `pg_class`, the two functions exist, and shapes have a colon.

**Test** `CatalogForToolsTest`.

**Cost** None in format or protocol. Speed: not measured.

**Attacked.** A key of two columns was listed rightly, but [`indkey[0]` was NULL](small-answers-of-the-catalogs.md).
