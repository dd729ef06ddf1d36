# Planning had effects

**Shown by** `console-plan-acts-as-its-viewer`: showing the plan of a reader's recursive query ended a third user's session. And the block `set-config-acts-without-being-called`: `set_config` acted under `WHERE false`, in a branch that was not taken, and at Describe.

**Found by** the review of 2ac506ec.

**Cause.** The steps of `WITH RECURSIVE` run while a statement is planned, also for a plain `EXPLAIN`. `set_config` was folded like a constant.

**Fix.** Under a plain `EXPLAIN` the planner's queries give no rows and do not run. The console builds that statement itself, and pastes no text. `set_config` is a call back into the session, as the signals are (`Callbacks`), so it acts only when it is computed; a `current_setting` after it is computed too.

**Test.** `EffectsTest`.

**Cost.** `EXPLAIN` shows a recursive item without its rows. `set_config` is refused (0A000) where the engine would not call it exactly as PostgreSQL does: in a condition, under a `LIMIT` of several rows, or for the rows of a stored table.

**Attacked.** `EXPLAIN` of recursions in queries, `INSERT` and `CREATE TABLE AS` had no effect. Three things broke and were mended, with cases in `EffectsTest`: a `set_config` that nothing read was silently left out if
another call remained, and is now refused; a recursive item that nothing reads made its calls, and no longer runs; `SELECT set_config(...) LIMIT 1` and a `UNION ALL` of calls, which had worked, were refused.
A call in a scalar subquery, or in a CTE that is joined, stayed refused, and [now works again](set-config-in-a-subquery.md). Someone who did not write the fix put `pg_terminate_backend` in eleven places under `EXPLAIN`, and in a view: no session ended. The console itself was not tried.
Another sent 21 statements with effects to the console's plan, and all but three to `EXPLAIN`, Describe and Bind: none acted. `DECLARE` over a recursion did, with its own user's rights, and is now refused (`EffectsTest`).
