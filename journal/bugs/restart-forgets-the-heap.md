# `restart` dropped the workers' sizes

**Found by** an independent test of the operator's tools, by reading.

**Cause.** It started each worker with the defaults of `up`, and not with its `--memory` and `--threads`.

**Fix.** It takes both from the process that it stops, unless it is given others.

**Test.** `faults/cases/restart-forgets-the-heap`, which CI does not run.

**Cost.** None.
