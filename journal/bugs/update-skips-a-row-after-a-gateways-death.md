# An update skipped a row after a gateway's death

**Found by** an independent test of the new locks, before their release.

**How it showed.** A slow `UPDATE` of all rows succeeded, but left out a row that another had updated meanwhile. That writer's gateway had died during its commit.

**Cause.** The keeper never heard of that commit, so it knew no successor of the row. `RowRecheck` took the lack of one for a deletion.

**Fix.** The keeper also says which rows it knows to have changed. A query then demands that all the others are still there, or the statement restarts whole. So the recheck no longer rests on the keeper having heard of every commit.

**Test.** `MissedCommitTest`, which failed without the fix.

**Cost.** One more query for a recheck that includes unchanged rows.
