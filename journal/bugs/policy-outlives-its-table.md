# An append dropped a table that a policy read

**Found by** the review of 7e613a31.

**How it showed.** `system.append` dropped its source though a policy read it. From then on every backup failed, and so did `pg_policies` and `DROP POLICY`.

**Cause.** `TableAppend` looked only for views, and had a commit of its own that skipped the check of dependencies.
A plain `DROP TABLE` beside an open `CREATE POLICY` did the same, because a new policy did not count as a change of its table.

**Fix.** The append refuses any dependent with 2BP01, and is part of an ordinary load. `Catalog.commit` checks `ReferentialIntegrity` whoever calls it; see [the design](../definition-conflicts.md).

A policy that release 0.3 left in this state stops no commit, is listed in `pg_policies`, and can be altered or dropped.

**Test.** `DefinitionConflictsTest.testPolicyWhoseTableIsGoneCanBeListedAndDropped` failed while `pg_policies` did. The others are `DefinitionConflictsTest.testAppendDoesNotDropWhatAPolicyReads` and `testSecondOfTwoChangesFails`, and `LoneStatementsTest.testAppendDoesNotDropWhatANewPolicyReads`. Without the fix each commit succeeded.

**Cost.** Each commit looks at the dependents of the tables that it changes.
