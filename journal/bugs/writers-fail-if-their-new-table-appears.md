# A load by several writers failed if another created its table first

**Shown by** the case `writers-fail-if-their-new-table-appears`: it exited with 3, though no answer was lost.

**Found by** an independent test of the later fixes to files. Those fixes had caused it.

**Cause.** `CREATE TABLE IF NOT EXISTS` then created nothing, so `system.append` was refused after it.

**Fix.** The client looks which targets are missing. If its creation loses a race, it looks again, and compares the other's columns with its own.

**Test.** `LabelledFilesTest.testNewTableThatAnotherLoadCreatesFirst` failed without the fix.

**Cost.** None.
