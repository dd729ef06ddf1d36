# A held cursor's `set_config` did not act at the commit

**Shown by** a review, as `held-cursor-sets-too-late`: after `DECLARE c CURSOR WITH HOLD FOR SELECT set_config(...)` the parameter kept its old value until a `FETCH`.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** PostgreSQL runs a held cursor to its end at the commit. Here its rows are computed when they are fetched.

**Fix** It is refused (0A000), as is a signal to a session in such a cursor.

**Test** `EffectsTest.aCallThatWouldBeLeftOutOrMadeTooOftenIsRefused`. The statement was among those that rightly set nothing, where a cursor without `HOLD` now stands.

**Cost** That refusal.

**Attacked.** Someone who did not write the fix put the call into a held cursor's `WHERE`, and changed settings between its commit and its `FETCH`. The first was refused, and the rows were PostgreSQL's.
