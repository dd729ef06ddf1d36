# The test suite hung on two cores

**Who found it.** A run of the README's two commands in a fresh clone on two cores.

**How it showed.** `./geoquilt test` never ended. `ConsoleTest.testStoppingGatewayLetsARunningScriptEnd` waited for good, and no limit ended it.

**The cause.** On two cores the JDK's common pool has one thread. The test stopped a gateway in that pool, and the stop waited for a script. The HTTP client needs the same pool to hand over the answer that would have let the script go on.
Twelve calls in tests could block that thread. The product also ran its hang-ups, the clock of logins and the sweep of shuffle files there. So on a small server, one sweep that met a hung disk would have stopped every timeout of a client.

**The fix.** Only computations use the common pool. A delayed action goes through `Timers`, which gives each one a thread, and tests start their own threads.
A test that has not ended after 20 minutes now fails with its stack, and the suite goes on.

**What it cost.** One more thread in each node, and one for each action while it runs.

**The tests.** `LayeringTest.nothingThatMayWaitRunsInTheCommonPool` lists every class of the product and of the tests that starts work there. `TimersTest` shows that actions which block hold up no other.
