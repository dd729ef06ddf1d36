# A copy that caught up without a start was not pinned

**Shown by** `resumed-copy-is-not-pinned`: a server that had been paused or cut off caught up, and its coordinator died before it had moved its pin. The version on its disk was trimmed, so a recovery forced from it named rows that were gone. Found by the author of [the fix before it](copy-that-caught-up-is-not-pinned.md), by reading; it was a known issue.

**Cause.** Only a coordinator itself opened its span. It cannot do so beforehand, since the write needs a quorum, which may need that very server.

**Fix.** A copy gets further only from a leader. So the leader has a span of its own, which covers all that it may send, and moves it on only in the write that opens it for those it has led since. Nobody waits for that write; garbage does.

- `Leadership` notes each follower before it is sent anything. A new leader cannot know whom the last one led, so it takes that to be everybody.
- The spans that a copy had stay beside the new one until its own coordinator says where it is.
- Only the leader closes a span, and never that of a follower, or its own. A leader whose disk hangs therefore pins every later version, and stops when the catalog is half full. That is judged anew in each term, or one that had merely been without a quorum would stop as soon as it was elected.
- A copy that lacks a transaction of over three seconds ago gets the whole tree. A run of transactions could leave it half way, at a version that is gone.

A sibling, found by reading: a leader that is cut off logs commits that the others never hear of. To them those writes failed, and they deleted the parts that its copy names. A span now also has the ids of the writes that were open, and those parts stay.

**Test.** `ForcedRecoveryTest.andSoIsOneThatCatchesUpWithoutAStart`, which failed before; the last four of `CopyPinsTest`; `BoundedDatabaseTest.itKeepsOnlyTheLastFewSeconds`.

The leader's stop has no test in the repository. It was tried once on a frozen file system, under a stream of large definitions: the leader stopped, another took over, one statement took 11 s, and none failed.

**Cost.** While a coordinator is away, each election keeps about five more seconds of versions for it. The leader writes up to twice a second more, and the parts of a failed load go up to a second later. More returns send the whole tree. None of that was measured.
Format: three fields in `CopyVersions.Span`, and the span numbered 0.

**Attacked** by an independent test, at f42ae11e. Under loads, a leader or follower was paused for about 20 s and killed within half a second of catching up (five rounds; in a sixth the leader was just killed), and 35 s later a recovery was forced from its copy alone: no load from before the fault was lost, and space came back within seconds after random kills and pauses, and beside a follower with a frozen disk.
