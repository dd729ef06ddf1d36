# A controller that reached no worker kept its office

**Shown by** `controller-that-reaches-no-worker-stays`: 150 s after a worker came back empty, 253 tiles still lacked a replica.

**Found by** the review of 2ac506ec.

**Cause.** A term ended only with the controller's session with the catalog.

**Fix.** `Candidacy`: a controller that has reached fewer than half of the living workers for 20 s resigns, if another coordinator is up. For ten minutes it then gives the
others five seconds' start in each election. If it wins all the same, it stays while it reaches any worker, or workers that nobody reaches would never be given up.

**Test.** `ChangingWorkersTest.aControllerThatReachesNoWorkerGivesWay`, `CandidacyTest`.

**Cost.** When most workers are out of reach of every coordinator, each holds the office once before their 90 s begin.

**Attacked.** Someone who did not write the fix read it, also for a cut in mid-move, and found nothing; no controller was cut off from the workers alone.
