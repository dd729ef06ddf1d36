# A setval was repeated after a lost answer

**Found by** an independent test with a relay that dropped one answer of the catalog.

**How it showed.** A gateway lost its connection after its `setval` to 1000 was written. Another drew 1001 to 1003. The first then set the sequence back to 1000, and a serial column got those numbers twice.

**Cause.** `SequenceCounters.set` took an unknown outcome for a refusal, read the entry anew, and wrote again.

**Fix.** The entry counts the calls of `setval`, in a new field that earlier entries read as 0. A call that finds the count risen has either taken effect, or counts as overwritten by a concurrent call.
Sending the same write again cannot tell, since a draw refuses it just as its own first copy does.

**Test.** `SequenceCountersTest.testSetWhoseAnswerIsLostIsNotRepeatedOverLaterDraws`, which failed without the fix.

**Cost.** `setval` makes one more write to the catalog, so that it starts from the current count.
