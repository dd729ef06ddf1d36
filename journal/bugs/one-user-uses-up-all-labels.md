# One user could use up everybody's labels and producers

**Found by** reading, beside [analyst-uses-up-a-feeds-label](analyst-uses-up-a-feeds-label.md).

**How it showed.** An analyst with a table of her own could commit 10,000 producers or 24 MiB of labels. Every other user's new label then failed with 53400.

**Cause.** Both limits counted the cluster as a whole.

**Fix.** A user who holds under a hundredth of a limit may go on until the limit is exceeded by half. A fixed share for each user lost, because a cluster with one loader could then hold fewer labels than before.

**Test.** The two tests `testOneUserCannotUseUp...` in `LoadRecordsTest`, which failed without the fix.

**Cost.** The catalog can hold 12 MiB more of labels, and 5,000 more producers. Usage is counted only once a limit is reached.
