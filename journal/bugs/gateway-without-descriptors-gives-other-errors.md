# A gateway without file descriptors gave undocumented errors

**Shown by** the case `gateway-without-descriptors-gives-other-errors`: a load got 58030, and an H3 call 0A000.

**Found by** an independent test of outside services.

**Cause.** Only a worker's errors of input and output became 58000. Any failure to unpack H3 was called unsupported.

**Fix.** A session reports every such error as 58000, and a failure to load H3 is one of them. So a worker that cannot load it leaves its task to another replica.

**Test.** `SickWorkerTest.aGatewayThatCannotWriteGivesTheCodeOfAFault` failed without the fix. Only the case covers H3.

**Cost.** None.
