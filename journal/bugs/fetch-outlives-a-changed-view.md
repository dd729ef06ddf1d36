# FETCH went on through a view that had been closed

**Found by** an independent test of rights.

**How it showed.** A cursor kept giving a view's rows after the view got `security_invoker`. A new owner, text or function body had no effect either.

**Cause.** `FETCH` checked again the privileges of the roles that it had been planned with, but not who those roles are, or the texts.

**Fix.** A statement lists the views and functions that an older transaction would get 40001 for. `FETCH` fails with 42501 if one has changed, unless its role can read all the tables in full. That exception keeps an ordinary export alive while its view is replaced.

**Test.** All four cases of `ResumedCursorTest.testOnlyAReaderOfTheWholeTableGoesOn` failed without the fix.

**Cost.** None was measured or is expected.
