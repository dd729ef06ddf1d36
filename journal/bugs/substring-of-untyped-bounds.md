# `substring` took a pattern and its escape for positions

**Shown by** `substring('abcdef' FROM '2' FOR '1')`, which gave `b` where PostgreSQL gives NULL. Found by an independent test of SQL.

**Cause** There was no `substring(text, text, text)`, which PostgreSQL chooses for two untyped arguments.

**Fix** It is chosen here too, and is refused (0A000), as `substring ... SIMILAR` is.

**Test** `SmallAnswersTest.twoUntypedArgumentsOfSubstringAreNoPositions`.

**Cost** A client that sends both positions untyped must cast one, as in PostgreSQL. A view, generated column or `CHECK` that an earlier build stored with such a call gets 0A000 too, and must be made again;
until then that table takes no rows. A restore of a backup of 0.1 or 2ac506ec leaves such a generated column NULL, with a warning. An independent test of the fix found this (`upgrade-breaks-substring-of-quoted-bounds`). The fix stays, since those definitions gave wrong values.

**Attacked** by an independent test, at 9072ce14. Calls with one typed bound, and `substr`, gave PostgreSQL's answers. Stored definitions with two untyped bounds fail after an upgrade, and a restore of a backup of 0.1 or 2ac506ec leaves such a generated column NULL, with a warning (`upgrade-breaks-substring-of-quoted-bounds`).
