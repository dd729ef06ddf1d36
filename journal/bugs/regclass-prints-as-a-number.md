# A regclass printed as a number

**Shown by** the block `regclass-prints-as-a-number`: `format('%s', 't'::regclass)` was `20052`.

**Cause** There is no such type: one that is made from a name is an OID, and only a direct cast to text looked its name up.

**Fix** `NodeFactory` also looks it up for the functions that print their arguments, and for a client's outermost `SELECT`. Names are quoted and qualified as in PostgreSQL, and computed ones are found in those spellings. Still open, as `regclass-from-a-subquery-prints-as-a-number`: the parser cannot follow one through a subquery. That needs a type of its own, which would change the columns of stored views.

**Test** `CatalogForToolsTest.aRegclassPrintsAsAName`.

**Cost** Such a result column is now `text`, and was `oid`. Speed: not measured.
