# A double click stored a write twice

**Found by** an independent test of the console at 7e613a31, in Chromium.

**How it showed.** Two clicks on Run, 60 to 300 ms apart, stored an `INSERT` twice. Holding Ctrl-Enter stored it seven times.

**Cause.** Run was disabled only while a run lasted, and a small write ends sooner than the second click comes.

**Fix.** `run-gestures.js` ignores a key's repeats, and a press for the same SQL that is part of a double click or comes within 500 ms of the last.

**Test.** Without the fix, `PageWritesTest.testDoubleClickStoresOnce` stored two rows and `testHeldKeysStoreOnce` three. Their events carry their own times.

**Cost.** Running the same text again on purpose needs a pause of half a second.
