# More of a session's state was in no budget

**Shown by** an [attack](../second-attack.md) on a gateway of 512 MiB, where one user may keep 128. These stayed live, and each could have been more:

| who | kept | MiB |
|---|---|--:|
| no role | 8,000 savepoints, beside 2,300 settings | 297 |
| no role | 1,000 portals with an array of 14 kB; 3,000 with the number `1e130000` | 305; 158 |
| no role | 1,000 uncommitted `ALTER ROLE ... RESET` of a long name | 175 |
| no role | 3,000 suspended `SHOW ALL` | 57 |
| no role | 40 failed blocks, each with an error that quotes 8 MB | 295 |
| no role | 100 sessions with 2,200 settings | 43 |
| loader | 110 uncommitted views, or 160 comments, of 1 MB | 121; 168 |
| reader | cursors whose queries each hold a computed text of 5 MB, until the heap's guard refused | 287 |
| reader | 660 described `SELECT $65535` | 169 |
| reader | the warnings of `count(pg_cancel_backend(-n))`, after 8 s | 438 |

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** As in [cursors-kill-gateway](cursors-kill-gateway.md), `SessionMemory` counted only some things, and some by their message. A `numeric` counted as 48 bytes in every budget, whatever its digits.
By reading: a portal kept its statement after that was closed and no longer counted, and the rows of `RETURNING` and `EXPLAIN` were not counted.

**Fix.** All of these count, and so do the names that a transaction notes for its label. An idle cursor counts with the most that its functions made in one step at the gateway. An error's message is cut at 16,384 characters, and a session has about 500 settings of its own.
At most 1,024 warnings wait for a result's next batch.

**Test.** `SessionMemoryTest`; `HostileSqlTest.warningsDoNotPileUpWithoutBound` and `anErrorQuotesOnlyTheStartOfALongValue`.

**Cost.** An open cursor or suspended portal counts 64 KiB more, and a savepoint under 1 kB unless settings change between them. Speed: not measured.

**Attacked.** Someone who did not write the fix sent large texts and arrays, 2,500 rounds of cursors, savepoints and suspended portals, and 24 cursors at once over computed shapes, to a gateway of 512 MiB. No count leaked.
But a parameter of 45 MiB, which had worked, got 53200, since it counted three times. It counts as before now (`SessionMemoryTest.butAValueThatIsNoLargerThanItWasSentCountsOnce`).
A second reviewer measured the room that was left after repeated `COPY`s, cursors, batches, savepoints and failed statements, and found no leak.
