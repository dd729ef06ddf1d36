# A stored box2d was rounded

**Shown by** the block `stored-box2d-is-rounded`: 89 of 100 points lay in their own stored extent.

**Found by** the review of 2ac506ec.

**Cause** A box was stored as its text, with 15 decimals, and its corners were sorted when it was read.

**Fix** Its binary form, which segments, spills and comparisons use, is the text with all digits. Backups write that too, and corners are read as they stand.

**Test** `FaithfulRestoreTest.aBoxKeepsAllItsDigitsAndItsCorners`.

**Cost** Earlier releases read the longer text. Boxes that were stored rounded stay so.

**Attacked.** Someone who did not write the fix took 50,000 boxes through the workers' writes, `UPDATE`, `ALTER TABLE`, a materialised view and a restore; none was rounded.
