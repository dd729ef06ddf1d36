# A committer was deposed because a worker had paused

**Shown by** a feed of 80 loads a second beside moves, on seven workers that each stopped for 0.7 s every 2 s or so, as they would for full collections. The role moved four times in 75 s, and 240 loads were put in doubt or fenced.

**Cause.** While an epoch waits for some workers, the other gateways test whether they reach one that the committer does not. They asked first, and the committer afterwards. A worker that paused in between made the committer look cut off.

**Fix.** The gateway asks that worker once more, after the committer has failed. A real cut is found one round trip later than before.

**What stays.** A worker whose answers all take about the limit of 250 ms can still answer the first and the third call, and miss the second.

**Test.** `GatewayMonitorTest`.
