# A gateway's first query could pass over sound workers

**Shown by** `DispatchTest.cancellingStopsTheTasksWhileNobodyReads`: it once waited for ever for five tasks, of which four began.

**Found by** a run of the test suite.

**Cause.** A worker that has never answered counts as 16 times slower. The choice among replicas probes each such worker as it looks at it.
If the choosing thread lost its core for a moment, the first answer arrived during the choice, and that worker took its mirrors' shares. The answer was right, but its work was uneven.

**Fix.** `PeerState.coldNanos` goes by what was known when the choice began. The test that hung is unchanged.

**Test.** `PeerMonitorTest.testFirstAnswerDoesNotChangeAChoiceThatHasBegun` forces the order. Without the fix the handicaps were 1 and 16.
The hanging test's body was also repeated for 100 s on three cores beside six busy loops. It sent too few tasks in 8 of 1,795 rounds before the fix, and in 0 of 5,648 after it.

**Cost.** None.
