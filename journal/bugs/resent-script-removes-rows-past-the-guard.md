# A script that is sent again removes rows past the guard (open)

**Shown by** `resent-script-removes-rows-past-the-guard`, found by the tester of [the guard](resent-script-with-a-later-label-loses-rows.md). Each script is sent twice, and loses rows or values:

| after the `SET` of a label | why the guard misses it |
|---|---|
| `CALL system.append('s', 'b'); TRUNCATE a; INSERT INTO a TABLE b; TRUNCATE b` | an append does not end through `TransactionLabel`, so its retry is not noted |
| `UPDATE a SET m2 = m; ALTER TABLE a ALTER m TYPE bigint USING m2; ALTER TABLE a DROP m2` | a retyping does not count as a rewrite |
| `INSERT INTO b TABLE a`, then a transaction that renames `a`, empties it and renames it back | the new name is looked up among the committed tables |

**Fix.** None was tried yet. Each cause has a small one: note the append's retry, count `USING`, and go by the table's id.

**Test.** `ResentScriptsTest.norAfterAnAppend`, an expected failure, shows the first.
