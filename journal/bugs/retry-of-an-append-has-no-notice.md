# The retry of an append had no notice

**Shown by** `CALL system.append`, sent twice under one label: the second succeeded like the first, against P6. Nothing was stored twice. Found by the check of the promises.

**Cause** It makes a commit of its own, whose outcome nobody looked at.

**Fix** It sends the notice of any other retry.

**Test** `LoadLabelsTest.theRetryOfAnAppendSaysThatItIsOne`.

**Cost** None.

**Attacked** by an independent test, at e8c06345. Plain and prepared retries gave the notice and stored nothing, the first call gave none, and other rows under the label got 42710.
