# A Parquet field got the values of its namesake

**Found by** an independent test of files.

**How it showed.** A file had two fields called `count`, as Arrow writes them after a join. `load` made `count` and `count_2`, gave both the first field's values, and exited with 0.

**Cause.** The format ties chunks to the schema by their order. Four places in our reader, and all of the library, found them by name.

**Fix.** `ParquetFooter` reads the footer itself. It gives siblings of one name distinct ones at every level, and gives each chunk the path of the column at its position, before the library sees either. So a name stands for one position, and no reader can get that wrong again. The Arrow schema's fields get the same names.
Mending the four places was the other option. It would have left nested fields, which the library assembles by name, and its statistics.
Members of a structure that share a name become `a` and `a_2` in the JSON. A file whose chunks are not in the schema's order is refused. So is one whose GeoParquet metadata describes a name that two fields have, since nothing says which is meant.

**Cost.** None that shows: the footer is parsed once, as before.

**Test.** `ParquetPositionsTest` draws files of flat, repeated and nested fields with repeated names. Its three tests of names failed without the fix.
