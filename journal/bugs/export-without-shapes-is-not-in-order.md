# An export of a table without shapes was shuffled

**Found by** an independent test of files.

**How it showed.** A file with the ids 1 to 20 and no coordinates was loaded and exported. Its rows came back in another order, against the manual.

**Cause.** Exports were sorted only in order to hide places, so only if they read a table that has some.

**Fix.** `COPY TO`, and a query under `geoquilt.keep_row_order`, keep the order of loading for every stored table. Correcting the manual was the other option, but PostgreSQL's users count on that order.

**Cost.** Such exports now sort, as those of spatial tables do.

**Test.** `ExportOrderTest` failed without the fix.
