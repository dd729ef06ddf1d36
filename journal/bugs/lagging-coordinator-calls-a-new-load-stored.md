# A lagging coordinator called a new load stored

**Found by** an independent test of the core, by reading the code behind the promise of labels.

**How it showed.** A following coordinator lagged for a moment, an administrator forgot a producer, and the producer sent its first load to a gateway that read from that follower. The load got 23G01, which means "already stored", and was not stored. It showed in 6 of 6 tries, for up to 0.6 s.

**Cause.** `TransactionLabel.checkCanWrite` runs before the statement pins a snapshot, and only a pin makes a gateway's reads current. A stale "not there" is harmless, since the commit asks again. A stale "there" was believed, because labels once never went away.

**Fix.** Whatever would refuse a label is read a second time, after catching up (`LoadRecords.lookUpWithoutPin`). `system.loads`, by which `geoquilt load` decides, already takes a pin.

**Cost.** One more round trip for a repeated load, and none for a new one.

**Test.** `LoadRecordsTest.testLaggingReadDoesNotCallAForgottenLabelStored` shows the stale answer of the plain lookup beside the right one of the new.
