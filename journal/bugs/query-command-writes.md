# The `query` command could write

**Shown by** `query-command-writes`, and the second half of `failed-command-has-written`: `COMMIT; DELETE FROM t` deleted every row.

**Found by** the review of 2ac506ec.

**Cause** The driver sent each statement of the text, and the first could end the read-only transaction.

**Fix** `SingleQuery` splits the text as the driver would, and refuses all but one query before anything is sent. A comment after the semicolon no longer counts as a statement.

**Test** `ExportEffectsTest.nothingButOneQueryIsSent`.

**Cost** None in format or protocol. Speed: not measured.

**Attacked.** Someone who did not write the fix tried `setval`, `SELECT INTO`, `WITH` before `DELETE`, and semicolons behind brackets and escapes; nothing was written.
