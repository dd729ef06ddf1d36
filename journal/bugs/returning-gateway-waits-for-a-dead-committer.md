# A gateway that had been cut off waited for a dead committer

**Found by** the check of the promises, in which writes waited 6 to 11 s when the committer failed just after another gateway's cut. It was reproduced with `faults/network`, three gateways and two writers at each.

| cause | fix |
|---|---|
| For 5 s after a cut, a gateway [counted no silence](returning-gateway-deposes-the-committer.md), even of a committer that had answered it since | An answer ends the distrust for that gateway |
| Its calls stayed with a silent committer meanwhile, although another gateway had taken the role | They leave a deposed committer that it cannot judge |
| TCP doubles its pauses, so after a cut of 8 s a gateway heard no worker for 5 s more, and sent its clients away | While a gateway hears no worker, it replaces each connection that has been silent for 3 s. A new one is tried every second or two |

**What stays.** If the committer fails during the cut, and no other gateway has a load, the returning gateway still waits its 5 s. A call that began before the cut keeps its old connection.

**Tests.** `ReturningGatewayTest` has the first two, and `RpcTest.testSilentConnectionIsReplaced` the replacement. Only the runs show that a gateway asks for it.
