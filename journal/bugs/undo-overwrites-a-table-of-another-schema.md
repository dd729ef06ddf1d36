# `restore_table` overwrote a table of another schema

**Found by** an independent test of the operator's tools.

**How it showed.** A user undid a `DELETE` from `public.plots`, and had made `ann.plots` since that version. `system.restore_table('plots', ...)` replaced the rows and columns of `ann.plots`.

**Cause.** The name was looked up by the search path twice, in the past and in the present. The manual says that procedures ignore that path.

**Fix.** A name without a schema is in `public`.

**Test.** `RestoreTargetsTest.testNameWithoutASchemaIsInPublic`. Without the fix the public table stayed empty.

**Cost.** A call that relied on the search path, against the manual, must name the schema.
