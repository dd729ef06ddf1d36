# An application's own parameter vanished

**Found by** an independent test of clients.

**How it showed.** After `SET LOCAL app.region` and a commit, `current_setting('app.region', true)` was NULL. PostgreSQL gives the empty text, so a comparison with that lost its rows.

**Cause.** The end of a transaction, a rollback and `RESET ALL` dropped the name with its value.

**Fix.** The first `SET` enters the name among the session's initial values.

**Test.** `OwnSettingsTest.testNameOutlivesItsValue` failed in all five ways without the fix.

**Cost.** A name counts towards the limit of about 500 for the whole session.
