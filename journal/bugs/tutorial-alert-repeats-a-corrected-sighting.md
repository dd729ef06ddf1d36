# The alert of the tutorial repeated corrected sightings

**Found by.** An independent test of history, at 128b8ce3.

**How it showed.** After an `UPDATE` of old sightings, the alert reported them as new.

**Cause.** An updated row is among the added ones, and the script did not leave out the ids that are also among the removed ones. It also ignored changed reserves.

**Fix.** The script leaves those ids out, and follows the reserves. Its first block can be run again, which starts the alert anew.

**Test.** `TutorialTest` runs the blocks. It had expected the repeated row.

**Cost.** The script reads four more sets of changes.
