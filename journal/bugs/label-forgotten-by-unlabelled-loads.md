# Loads without a label pushed labels out

**Shown by** `label-forgotten-by-unlabelled-loads`: after 20,200 empty commits the retry doubled the rows.

**Found by** the review of 2ac506ec.

**Cause** All records shared one quota.

**Fix** Besides the last 20,000 records, as many earlier ones with labels are kept. There is no least age: the records have no time, and the coordinators' heap needs a bound.

**Test** `CatalogTest.onlyLabelledLoadsPushALabelOut`.

**Cost** Up to 40,000 records in the catalog and in `system.loads`, in place of 20,000.
