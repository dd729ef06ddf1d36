# A late order to discard cut the beginning off a new load

**Mended.** An independent test of storage found it at 7e613a31. With no history kept, rows that were loaded into a table just after a `TRUNCATE` gave 58000 on all replicas, for good, and every later load into any table was refused.

**Cause.** A change covers the versions since its table's previous change, which may lie far back. Garbage collection took an empty table for one that nobody reads, and ordered all versions up to the catalog's latest to be dropped.
If the next load was in a layer before the worker reached that order, `LayerStore.drop` cut the layer's beginning off. No row was deleted, but no worker could vouch for the versions in between any more.
A controller that read an old version of the catalog gave the same order for a new table, with no `TRUNCATE` at all.

**Fix.** An order now states one of two facts, and each stays true however late it runs.

| fact | what the worker does |
|---|---|
| The storage has a floor at this version. | It gives up what lies below, and may cut a layer at the floor. Every later change begins at or above the floor. |
| No table has the storage at this version of the catalog. | It gives up the layers that end by that version, and cuts none. Every layer of a table that was created later ends later. |

Letting the worker ignore an order that is older than its newest layer was considered too. Under a feed, truncated rows would then never go.

The same method deleted the files of a layer's truncated half before it saved the manifest. A crash in between would have left the other half unsound. The layer is now cut in two in a saved manifest first. That window was only read, and has no test.

**Test.** `LateDiscardTest` decides an order, takes a load into a layer, and only then obeys the order: after a truncation, for a table that the controller takes for empty, and for one that it has not seen. Without the fix, the table was held at no key in all three.

**Cost.** A layer that spans a truncation costs one more write of its manifest.
