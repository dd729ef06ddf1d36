# A script that was sent again removed rows past the guard

**Shown by** `resent-script-removes-rows-past-the-guard`, found by an independent test of [the guard](resent-script-with-a-later-label-loses-rows.md). Each script, sent twice, lost rows or values:

| after the `SET` of a label | why the guard missed it |
|---|---|
| `CALL system.append('s', 'b'); TRUNCATE a; INSERT INTO a TABLE b; TRUNCATE b` | an append did not end through `TransactionLabel`, so its retry was not noted |
| `UPDATE a SET m2 = m; ALTER TABLE a ALTER m TYPE bigint USING m2; ALTER TABLE a DROP m2` | a retyping did not count as a rewrite |
| `INSERT INTO b TABLE a`, then a transaction that renames `a`, empties it and renames it back | the new name was looked up among the committed tables |

**Fix.** `LabelledAppend` notes an append's retry, and its refusal. What a transaction removes is read from its edits, which know tables by their ids, and no longer only from its statements' words. That covers `REFRESH` too.

**Test.** `ResentScriptsTest.norAfterAnAppend`, and the last four scripts of `nothingIsRemovedAfterALoadWhoseEffectsMayBeMissing`.

**Cost.** While tables are spared, any load without a label that copies one by `ALTER TABLE` gets 55000, even if it would keep all values. Not measured.

**Attacked** by an independent test, at 0a74dcbe. Tried only lightly: an append without a label after a retried TRUNCATE was refused. Its own three scripts were not sent again.

**Attacked** by an independent test, at 9072ce14. Sent its three scripts twice, and variants with DELETE and REFRESH. Each got 55000 and kept its rows, which 0e6dd529 lost.
