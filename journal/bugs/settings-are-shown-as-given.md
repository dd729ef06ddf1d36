# Settings were shown as they were given

**Shown by** `SET default_transaction_read_only = true; SHOW transaction_read_only`, which gave `true` for `on`, and by `pg_settings`, which had `5s` for 5000. Found by an independent test of clients.

**Cause** `Setting.accept` kept the text.

**Fix** The transaction's modes, the level of messages and the three timeouts are kept in PostgreSQL's form, and `pg_settings` has the timeouts in milliseconds. Settings that have no effect are still shown as given.

**Test** `SmallAnswersTest.aSettingIsShownInItsUsualForm`.

**Cost** Not measured.

**Attacked** by an independent test, at 9072ce14. Compared a dozen values with PostgreSQL, lightly, and upgraded and restored roles with timeouts in the earlier spelling. No regression showed.
