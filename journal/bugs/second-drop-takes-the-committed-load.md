# A script that was sent again dropped the load that it had committed

**Shown by** a review, as `second-drop-takes-the-committed-load`: `SET` of a label, `DROP VIEW IF EXISTS v`, `DROP TABLE a`, `CREATE TABLE a`, `INSERT`. Sent again, the second drop took the stored rows, and the `INSERT` then failed with 42710. The table stayed empty.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** Only [the first drop](label-does-not-cover-a-lone-drop.md) after the `SET` had a key.

**Fix** Once the label's load is committed, a later drop is passed over if the first attempt [recorded it](some-true-retries-fail.md). If it did not, the drop fails with 55000 where it would take a table of that load. A [second load](resent-script-doubles-its-second-load.md) into a table that was spared is refused.

**Test** `LabelRetriesTest.aLaterDropOfAScriptThatIsSentAgainSparesItsLoad`.

**Cost** That refusal. A drop of any other table that was not recorded is carried out, like any statement without a label.

**Attacked.** Someone who did not write the first fix, which only refused, sent random scripts of drops, definitions and loads, cut them anywhere, and sent them again. A later drop was carried out while the transaction that made its table again was passed over; [the present rule](resent-script-carries-out-its-later-drop.md) passes over both.

**Attacked** by an independent test, at f42ae11e. In the same scripts no drop between the SET and its load took the committed rows, but drops after the load did, and a script that was cut off can get 55000 at a later drop in place of going on.
