# A time showed a load that came later

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** A query saw 49 rows, and `as_of` a time 0.2 s before it gave 50.

**Cause.** A writer stamps its version before the compare-and-set, so any pause in between backdated the load.

**Fix.** `CommitTimes` takes the time at which ZooKeeper's leader ordered the root's creation, where that is later. A read asks the leader for its last proposal, so one that begins after that time sees the version. A stamp after the commit lost: it needs a second write, and a pause before it errs the other way.
ZooKeeper counts in milliseconds, and stamps just before it proposes, so about a millisecond of doubt remains, or a pause of the leader itself. Times beyond the last 65,000 versions are still thinned.

**Test.** `DelayedCommitTimeTest` holds a writer up between its stamp and its request. Without the fix the earlier time had the version.

**Cost.** A statement with a recent time reads one more entry. The coordinators' clocks now matter for times too.
