# A column that a forced recovery lost came back in the next one

**Mended.** An independent test of storage found it at 7e613a31. A forced recovery rightly lost `ADD COLUMN year DEFAULT 2026`. After `ADD COLUMN animals DEFAULT 1`, all old rows showed 2026 animals.

**Cause.** A merge had written the lost column's default into the segment. A rewind cuts versions, but not columns, and a segment's columns were known only by their number.
The same mistake had two more forms: a merge silently kept only the columns of its narrowest input, and a scan took the column of versions for a column that the segment lacked.

**Fix.** A merged segment records, for each column, the first version whose rows were written with it. A read or a merge takes a column from the file only if it takes that version. Otherwise the default comes from the catalog.
A column that a surviving commit has written cannot have been lost, so whatever is read from a file belongs to the table's present column. A merge fails rather than drop such a column, and the versions cannot be read as a column.

| option | why it lost |
|---|---|
| Store each column's id in the segment. | `system.append` unites tables whose columns have different ids, so a column would need a set of them. A forced recovery also gives ids out again. |
| Name an added column by its position, type and default. | An append gives its target the source's added columns. If that append is lost and another follows, the target's own values would be taken for a lost column's. |
| Cut the columns during the rewind. | `ADD COLUMN` is no change in the log, so the worker cannot see that one was lost. |

A merged file of release 0.3 records no such versions. That gap was closed later, by [ids for added columns](../column-ids.md), which also answers the two objections to the first option.

**Test.** `LostColumnTest` loses a column that a merge or a copy has written, and adds one of the same or another type. Without the fix all five cases failed: the lost values came back, a merge dropped a written column, and versions were read as values.

**Cost.** A merged segment's footer grows by eight bytes for each column. The format's version stays, since the list is optional and comes last.
