# A closed server could keep its port for a moment

**Shown by** `RpcTest.theFirstCallAfterARestartSucceedsThoughTheDyingPeerResetItsConnections`, now and then, with "Address already in use"; it has no case.

**Cause.** The JDK closes a channel's socket only when its selector next selects, which is after `RpcServer.close` has returned if the event loop is busy.

**Fix.** `close` waits for the loops to turn. `PgServer.close` likewise waits for its accepting thread.

**Test.** `ListenersTest.aClosedServerHasFreedItsPortThoughItsLoopIsBusy`.

**Cost.** A few milliseconds at a stop.
