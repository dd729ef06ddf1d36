# Behind a pooler, another client committed a share's label

**Shown by** the case `writers-behind-a-pooler-lose-a-share`: the second run took that share for stored, and exited with 0 without its rows.

**Found by** an independent test of outside services and formats.

**Cause.** Shares and the publication set their labels with a plain `SET`, which stays on the pooler's connection.

**Fix.** `Statements` knows only `SET LOCAL`. A share is a transaction that `BulkLoad` begins and commits. `system.append` is sent together with its label, as one implicit transaction.

**Test.** The case is a race, so `StagingTablesTest.testNoSettingOutlivesItsTransaction` checks every statement that a load sends. Without the fix it found the plain `SET`s.

**Cost.** None.
