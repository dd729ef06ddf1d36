# The console said only ROLLBACK after a commit

**Shown by** the case `console-says-rollback-after-a-commit`: a user who ran the script again stored a row twice.

**Found by** an independent test of the console.

**Cause.** Earlier commits were mentioned only after an error.

**Fix.** They are mentioned whenever a run ends in a rollback.

**Test.** `ConsoleTest.testOpenBlockAfterACommitSaysWhatStays` failed without the fix.

**Cost.** None.
