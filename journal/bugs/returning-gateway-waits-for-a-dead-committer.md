# A gateway that had been cut off waited for a dead committer

**Found by** the check of the promises, in which writes waited 6 to 11 s when the committer failed just after another gateway's cut. It was reproduced with `faults/network`, three gateways and two writers at each.

| cause | fix |
|---|---|
| For 5 s after a cut, a gateway [counted no silence](returning-gateway-deposes-the-committer.md), even of a committer that had answered it since | An answer ends the distrust for that gateway |
| Its calls stayed with a silent committer meanwhile, although another gateway had taken the role | They leave a deposed committer that it cannot judge |
| TCP doubles its pauses, so after a cut of 8 s a gateway heard no worker for 5 s more, and sent its clients away | While a gateway hears no worker, it replaces each connection that has been silent for 3 s. A new one is tried every second or two |

The committer was frozen as soon as the returning gateway had written again, after cuts of 3 and 7 s. Each row is one run, and the machine's load was 120 to 350, so the figures are rough.

| build | longest gap between writes, s: at the returning gateway | at the third | first write after cuts of 8, 9 and 10 s |
|---|--:|--:|--:|
| before | 4.3; 4.4 | 0.7; 1.2 | |
| before, where the first write came 4 to 6 s after the cut | 2.0; 1.5 | 1.8; 2.8 | 1.6; 6.1; 5.4 |
| after | 1.4; 0.6 | 0.9; 0.6 | 1.0; 5.1; 4.1 |
| after, at a load of 350 | 4.5; 4.7 | 3.1; 5.4 | 2.5; 7.1; not run |

**What stays.** After cuts of 9 and 10 s the gateway's first write still takes 4 to 7 s, so **the third fix has no measured gain**. Its log then names the catalog, whose connections are ZooKeeper's own; that was not traced further.
If the committer fails during the cut, and no other gateway has a load, the returning gateway still waits its 5 s. A call that began before the cut keeps its old connection.

**Tests.** `ReturningGatewayTest` has the first two, and `RpcTest.testSilentConnectionIsReplaced` the replacement. No test shows that a gateway asks for it.
