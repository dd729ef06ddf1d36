# A comparison took a view's function along to hidden rows

**Found by** a reading of predicate pushdown, while the guards were redesigned.

**How it showed.** A view joined a table to a list of released ids, and showed `name::int`. `WHERE name = 3` failed with the name of a row that was not released.

**Cause.** The comparison cannot fail, and so passed the barrier. Below it, the view's expression took the column's place.

**Fix.** `Leakproof.isWithin` follows each column down to its table.

**Test.** Four families of `TwinDatabasesTest` found it without the fix, in the relations `joined`.

**Cost.** Such a comparison is tested after the view's joins.
