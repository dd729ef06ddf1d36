# A time could mean a neighbouring version

**Found by** the review of 7e613a31, in the manual.

**How it showed.** Beyond the last 65,000 versions, which is an hour of a feed, `as_of` with a time silently read a version that was up to a second too old for each day of history.

**Cause.** `CommitTimes` kept only the last version of each second there, and answered with the nearest one that it had.

**Fix.** The last million versions keep their times. Of older ones, the first and the last of each step stay, and steps divide an hour. An answer is given only if the next version's time is known too, which holds for every round time. Any other fails with 72000, and names the versions between which it lies.
Keeping all times lost, since a month of a dense feed would take 200 MB of each coordinator's heap.

**Test.** `CommitTimesTest`. Without the fix a time gave the version before its own.

**Cost.** Up to about 4 MiB of the catalog. Times that release 0.3.0 has thinned out under a feed are refused until they expire.
