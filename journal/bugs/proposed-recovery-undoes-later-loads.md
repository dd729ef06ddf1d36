# A forced recovery that was only proposed could undo later loads

**Shown by** the model of `HistoryRuleTest`, once it could leave a recovery uncommitted (seed 374). A forced coordinator that leads logs its recovery and dies before any other has it. The others go on.
At the next start of all, its copy counts as the recovered one, and theirs are set aside with every load since.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** Any recovery in a log counted as made.

**Fix.** A recovery is in doubt until a coordinator that has read it from a quorum notes its start, which the forced one does next. Until then it supersedes only copies that have no version of their own.
Beside any other, the coordinators stop with `different histories`, and every copy stays as it is.

**Test.** `HistoryRuleTest.noCopyLosesACommitThatNoOperatorGaveUp`, `ForcedRecoveryTest.aRecoveryGivesUpNoCommitUntilAStartShowsThatItWasMade`.

**Cost.** After a crash between those two writes, an operator may have to choose. Format: `Recovery.in_doubt`. The calls `gate/Report` and `gate/Follow` have changed again.

**Attacked.** Someone who did not write the fix killed forced starts fourteen times, seven of them just as a log showed the recovery, and then started all three coordinators plainly. No start hung or was refused, and no acknowledged load was lost.
