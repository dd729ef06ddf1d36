# A failed export to S3 left files of two snapshots

**Found by** an independent test of exports.

**How it showed.** The store went down after two of four files had appeared. `query --files 4` exited with 1, and left two new files beside two old ones.

**Cause.** A store replaces one object at a time, and the command had no way to say that it had stopped half way.

**Fix.** Once any file has appeared, a failure exits with 3, says how many are new, and asks for another run, which replaces them all. The mixture itself can still arise: nothing can be undone in a store that is down.

**What failed.** The first fix passed its tests, and not the case. The case's proxy answers `HEAD` with a body, so the next reply is not HTTP, and the library then throws `IllegalArgumentException`, which passed by my handler. Every exception of a request is now one kind, and the test's store garbles replies too.

**Cost.** Scripts may meet a new exit code.

**Test.** `TrueOutcomesTest.testExportLeavesTheFilesThatItSays` draws faults at every request. It failed without the fix.
