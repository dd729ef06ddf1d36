# A closed server could keep its port for a moment

**Shown by** `RpcTest.theFirstCallAfterARestartSucceedsThoughTheDyingPeerResetItsConnections`, now and then, with "Address already in use"; it has no case.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** The JDK closes a channel's socket only when its selector next selects, which is after `RpcServer.close` has returned if the event loop is busy.

**Fix.** `close` waits for the loops to turn. `PgServer.close` likewise waits for its accepting thread.

**Test.** `ListenersTest.aClosedServerHasFreedItsPortThoughItsLoopIsBusy`.

**Cost.** A few milliseconds at a stop.
