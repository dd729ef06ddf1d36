# One failed merge stopped all merging of its table

**Shown by** `merging-stops-after-a-fault`: 150 s after the workers were back, 60 small loads were still 60 parts. And `one-impossible-merge-stops-all-others`: without room to rewrite the table, they stayed so for good.

**Found by** the review of 2ac506ec.

**Cause.** A failed merge made its table rest for ten times as long as it had run, whatever happened meanwhile; and once a tenth was deleted, only the merge of all parts was offered.

**Fix.** A rest bars only merges of over a quarter of the failed one's rows. It ends when any worker's state changes, and after ten minutes at most.

**Test.** `SmallLoadsTest.aMergeThatFailsHoldsUpNeitherSmallOnesNorItselfOnceTheWorkersChange`.

**Cost.** A merge that cannot succeed is tried again at each change of a worker's state.

**Attacked.** Someone who did not write the fix made small merges fail in a test, and found two ways to the same stop: a worker that was back before the merge had ended, and a merge that was kept waiting with no worker's state changing.
A rest now ends if the workers are not as they were when the merge began, and one after under a million rows lasts 30 s at most. Both are in `SmallLoadsTest`.
