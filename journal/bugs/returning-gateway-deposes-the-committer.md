# A gateway that returned from a cut deposed a healthy committer

**Found by** Peak on 96 workers at 3ff2fc71. A zone was cut off for 40 s. Three seconds after it was back, its gateway took the committer's role, and loads waited up to 3.5 s.

**Cause.** That gateway had heard nothing from the committer for 33 s, and had been trying to replace it all along. Its link to the catalog came back half a second before that to the committer, so the attempt succeeded.
Raft has the same trouble with a server that rejoins. `outages/stalls` did not show it, probably because its clients leave a gateway that is cut off.

**Fix.** A gateway counts no other's silence while it hears no worker, nor for 5 s afterwards (`IsolationDetector.wasLatelyCutOff`). Links come back seconds apart, each at its own retransmission.
If the committer does fail in those seconds, any other gateway with a load replaces it.

| option | why not |
|---|---|
| Hear the committer anew whenever the catalog was slow | The catalog is slow in the loss of a zone too, when the committer must go at once |
| Ask the other gateways first, as in Raft's pre-vote | Their links are no sooner back. With two gateways there is nobody to ask |

**Test.** `ReturningGatewayTest` and `IsolationDetectorTest` test the two halves. Three gateways also ran nine writers, while one that was not the committer was cut off for 3, 8, 15, 25, 5 and 12 s.
Before the fix it took the role at four of the six returns, and after it at none. The longest write at another gateway after a return fell from 1.8 s to 0.8, on a machine with a load of over 100.

**What it cost.** The returning gateway's own writes then [waited for a committer that really failed](returning-gateway-waits-for-a-dead-committer.md).
