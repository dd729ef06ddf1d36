# A query that was let into the queue was refused later

**Found by** a comparison of the promises with the manual.

**Shown by** a burst of one user's queries. Those at its end got 53000 after 10 to 80 s in the queue. So could a half-read cursor, which queues again after a pause.

**Cause.** `AdmissionQueue` judged the expected wait again every 200 ms, and at every entry.

**Fix.** It judges once, when a query first asks for a place.

**Test.** Three tests of `AdmissionTest` failed without the fix: `testOverloadIsRefusedAtTheDoor`, `testAllOfAQueuedBurstIsAdmitted` and `testCursorThatQueuesAgainIsNotRefused`. The first two replace tests that asserted the late refusal.

**Cost.** A queue's pace is known only after 10 s. A burst that arrives before then is let in whole, up to the limit on connections, and its end can wait longer than 90 s. `statement_timeout` bounds that.
