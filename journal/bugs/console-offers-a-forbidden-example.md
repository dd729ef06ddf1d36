# The console offered an example that its user could not run

**Found by** an independent test of the console.

**How it showed.** "How the work is spread" failed with 42501.

**Cause.** It was offered to everybody.

**Fix.** Only readers get it.

**Test.** `ConsoleTest.testExampleIsOfferedOnlyToThoseWhoMayRunIt` failed without the fix.

**Cost.** None.
