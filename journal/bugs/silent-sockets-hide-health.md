# Silent sockets hid the health checks

**Shown by** `silent-sockets-hide-health`: with 64 idle connections, the monitor hung up on everybody.

**Found by** the review of 2ac506ec.

**Cause.** `PlainHttpServer` turned the newcomer away.

**Fix.** It drops the oldest connection that has asked nothing.

**Test.** `ListenersTest.silentSocketsDoNotHideAPage`.

**Cost.** None.
