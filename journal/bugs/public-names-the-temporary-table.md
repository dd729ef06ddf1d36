# public.t acted on a temporary table

**Shown by** `public-names-the-temporary-table`: `DROP TABLE IF EXISTS public.result` dropped the temporary `result`.

**Found by** the review of 2ac506ec.

**Cause** Statements keep no schema, and a session sees its temporary tables among the lasting ones.

**Fix** A command keeps the names that it has after `public.`, and is refused (0A000) if one is a temporary table of the session. No lasting table can
have that name then.

**Test** `SessionValuesTest.theSchemaPublicNeverMeansATemporaryTable`.

**Cost** None.

**Attacked.** No `public.t` reached a temporary table, though `to_regclass('public.t')` [still found it](public-in-a-string-finds-a-temporary-table.md). The refusal also meets a function or type after `public.` that has a temporary table's name.
