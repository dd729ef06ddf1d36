# A script that was sent again dropped the load that it had committed

**Shown by** a review, as `second-drop-takes-the-committed-load`: `SET` of a label, `DROP VIEW IF EXISTS v`, `DROP TABLE a`, `CREATE TABLE a`, `INSERT`. Sent again, the second drop took the stored rows, and the `INSERT` then failed with 42710. The table stayed empty.

**Cause** Only [the first drop](label-does-not-cover-a-lone-drop.md) after the `SET` had a key.

**Fix** A later one is passed over if the label's committed load wrote to its table, and the first attempt [recorded it](some-true-retries-fail.md); if it did not, it fails with 55000. Passing over all later drops would be worse: a table that the script fills by a second load, which has no label, would not be filled anew.

**Test** `LabelRetriesTest.aLaterDropOfAScriptThatIsSentAgainSparesItsLoad`.

**Cost** That refusal. A later drop of any other table is carried out, like any statement without a label.
