# A coordinator's restart beside a dead link stopped the cluster

**Found by** an independent test of the core under faults.

**How it showed.** The link between two coordinators was dead, and the third crashed and started again. All statements then failed until the link was mended.

**Cause.** The third was one write behind the old leader, so it waited for the other two to commit, which they could not.

**Fix.** It must not simply vote. It cannot know that its disk is current, and could make a quorum with the coordinator that lags, which would lose commits.
So when the voters have committed nothing for 20 s, and all have answered, it asks those that lag behind it to stop voting, which they do unless they are in a quorum. That is as safe as their restart. The rule for a cold start then pairs it with the freshest, and the others follow.

**Test.** The case of this name showed the bug, and holds now. It needs root, so CI does not run it. `RejoinRuleTest.testLaggardBehindADeadLinkStepsBackForAServerThatThenJoinsTheFreshest` covers the rule, which is new code.

**Cost.** Such an outage lasts about half a minute. A coordinator that comes back emptier than both others still waits for the link.
