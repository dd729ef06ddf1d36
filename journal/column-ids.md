# Segments name their columns by id

## The problem

A segment knew its columns only by their positions. After [a forced recovery had lost a column](bugs/lost-column-comes-back-in-a-new-one.md), the next one took its position, and showed its values.
The first fix made merged files record from which version each column was written. Two gaps remained: the merged files of release 0.3 record nothing, and any other mistake in the catalog would again show one column's values as another's.

## The design

Only `ADD COLUMN` changes the columns of a storage; every other change copies the rows into a new one. No storage's id is used twice, so a storage and a position identify each column that the storage was created with.
An added column gets a random id of 63 bits. Every segment, of a load or of a merge, lists the ids of its added columns and the storage to which they were added (`StoredColumnIds`).

| the file has, at an added column's position | what is read |
|---|---|
| nothing, or only values from versions that are not read | the column's default |
| the same id | the file's values |
| a column that release 0.3 merged, while the table's column has an id | the default, since that column was added after the file was written |
| another id, in rows that are read | nothing: the table is missing on this worker, and no merge touches the file |

| option | why it lost |
|---|---|
| Use the catalog's `ColumnIds`, which count from 1. | A catalog that has gone back counts the same numbers again. |
| Skip ids at a forced recovery, as parts do. | Each table has its own counter, and the recovery would have to rewrite them all. |
| Give a column a set of ids, so that `system.append` can unite two tables. | The set would grow with each append. An id now counts only in the storage that it was drawn for, and the append's commit vouches that the positions agree. |

A salvage matches columns one by one, by type and id. Before, it demanded equal schemas, so a replica that had merged after `ADD COLUMN` could not mend one that had not; `MergedSalvageTest` failed on that.

## What is not covered

Nothing tells two columns apart if release 0.3 added both. After that release's next merge, the files and the table are the same as if a client had loaded those values into the later column, so no fix is possible. Nor is a file of 0.3 checked once its table has been appended to another that has added the same column by itself.

## Tests

`LostColumnTest` gives a merged file the footer of 0.3, and asks for a table with other ids than its files have. Without the check, the lost values came back in both. `faults/cases/column-of-0.3-comes-back-in-a-new-one` does the former with the real release.

## Cost

A footer grows by 20 bytes, and by 12 for each added column. A file without added columns is unchanged, so the format's version stays.
