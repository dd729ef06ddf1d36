# A load into a table with a key failed when tiles moved

**Shown by** `key-check-fails-during-a-move`: 58000 with one worker dead.

**Found by** the review of 2ac506ec.

**Cause** The rows were stored by one layout, and searched by the next.

**Fix** The search uses a snapshot only if a quorum has the rows by its layout, and otherwise sends what is lacking first. A transaction that reads its own rows had the same race, and now uses the layout that they were sent by.

**Test** `LoadTest.keysAreSearchedWhereTheRowsAreThoughTilesMove`.

**Cost** None, unless tiles move.
