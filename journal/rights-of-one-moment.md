# A statement's snapshot and its rights

## The problem

A transaction kept an old snapshot for three reasons: `REPEATABLE READ`, a later `INSERT ... VALUES` into the same table, and a `COPY` or `CALL` beside a possible conflict.
Each reader had to remember to catch up. Today's grants were then put on the old definition, a pair that nobody had approved, and wherever that was awkward the old rights won.
The past had the same pair. A dozen bugs came from this, and the review of 7e613a31 named it as one fault.

## What is built

- Every `READ COMMITTED` statement pins the latest version. Both exceptions are deleted.
- Every `REPEATABLE READ` statement that names an object also pins the latest version for a moment. That is a linearizable read, and it refreshes the users. A `FETCH` and a resumed portal do the same. A query of system tables refreshes the users.
- Today's rights must allow the statement. An object that is gone is denied.
- If a table has lost rows or columns since the snapshot, the rights of that day must allow it too (`SnapshotRights`, and `PastTable` for history). For that, history records changes of rights, and each user and membership records the version from which it holds.
- Where today's policy, view or function does not fit the old snapshot, the statement fails with 40001.

## Options that lost

- **Always demand the rights of that day.** It is simpler, but PostgreSQL lets an open transaction use a new grant, and a table that has lost nothing has no secret in its old state.
- **Filter by both days' policies.** That needs two namespaces in one plan. Comparing the policies' texts decides the usual case, and 40001 covers the rest.
- **Deny every cursor over a dropped table.** That would break an export whenever its table is swapped. A cursor goes by the table's last rights, which history keeps. Without history only the owner's goes on.
- **Show a bound role the old rows that it could read then.** The review proposed this. A row that is marked secret later would stay visible, unless each `UPDATE` of a policy's column closed the past, and blurring, deleting and views would each need a call that owners must remember. Instead, the query looks for a row that passes the policy and is gone, and fails with 42501 only if there is one. So a bound role gets no earlier report of a table whose visible rows were corrected; it got a wrong one before.

## Wrong guesses

- The catalog's count of deletions seemed enough to tell whether the past lacks rows. It does not say when they happened, so any table with a feed and one old deletion would have been closed. Hence the query.
- A test of the lagging insert with `RETURNING` passed on the old code, and the same test without it failed.

## What is not recorded

A membership that has ended leaves only the version of that change. Before it, every restrictive policy is taken to have bound the role.
Release 0.3 recorded no changes of rights, so its versions may be judged by later ones.

## Cost

Each later insert of a block, each `REPEATABLE READ` statement and each `FETCH` makes one more round to the coordinators, which all of a gateway's sessions share. Such statements now need the catalog. The time was not measured.
