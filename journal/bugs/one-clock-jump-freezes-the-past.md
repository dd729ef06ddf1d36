# Four seconds of one wrong clock spoilt all later times

**Found by.** An independent test of history, at 128b8ce3.

**How it showed.** One gateway committed while its clock was a month ahead. Later, with all clocks right, `restore_table` for the time before a `DELETE` emptied the table.

**Cause.** Each writer stamped the later of its own clock and the last stamp, so every later version inherited the wrong time.

**Fix.** The leader of the catalog dates commits by the median of up to five clocks. Times go back if all clocks do, and a time that is then in doubt gets 72000. See [the design](../versions-and-times.md).

**Test.** `AgreedClockTest` and `RandomTimesTest` are seeded tests of the new classes, so they could not be run without the fix. The original case moves a real clock.

**Cost.** Each coordinator asks up to four nodes for the time twice a second.
