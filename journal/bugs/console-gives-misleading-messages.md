# The console's messages misled

**Found by** an independent test of the console at 7e613a31, in Chromium.

**How it showed.** A download was promised and then refused after a `SET`, and not offered after `INSERT ... RETURNING`. A late error in a download, or cancelling it, was called a lost connection. A login with the gateway down said "Failed to fetch". On a phone, Log out was cut off.

**Cause.** The page guessed what could be downloaded. A file that fails halfway can only be cut off, which carries no reason. The header could not wrap.

**Fix.** The gateway says whether a run can be downloaded, and takes `SET`s before the query. Rows and files are printed in the session's time zone. `LateFailures` keeps the reason for a cut, and the page asks for it. Writing the error into the file lost, because half a file would look whole to a script.

**Test.** Without the fix, the four tests of downloads in `PageResultsTest` got those messages, and `PageHeaderTest.testHeaderFitsAPhone` found the button's edge at 433 of 340 pixels. `testLoginSaysThatTheGatewayCannotBeReached` was first run with its fix in place, so it has not been seen to fail.

**Cost.** A gateway keeps such errors for ten minutes, up to about 4 million characters.
