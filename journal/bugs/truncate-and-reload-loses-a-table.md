# A job that truncated and reloaded its tables lost one of them

**Mended.** An independent test of storage found it at 7e613a31, in three of three runs and without any fault. The cluster kept no history, and a job emptied and refilled 600 tables. One of them then gave 58000, also after a restart.

With so many tables, a worker needs seconds to go through one order to discard, and the reload overtook it. [A late order to discard](late-discard-cuts-a-new-load.md) has the cause, the fix and its cost.
`LateDiscardTest.testLoadIntoATruncatedTableSurvives` forces that order, and failed without the fix because the table was held at no key.
