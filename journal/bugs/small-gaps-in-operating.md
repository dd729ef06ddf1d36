# A renewal did nothing, and two errors raised no alarm

**Shown by** the case `small-gaps-in-operating`: `up --tls` on a running cluster kept the old certificate, and StatementsFailing ignored 53000 and XX001.

**Found by** an independent test of operations.

**Cause.** Certificates were issued only for a stopped cluster. The codes were listed in three places, and only the manual had all.

**Fix.** A cluster that uses TLS gets a new certificate from the same authority, running or not. The rule and the metrics have all six codes.

**Test.** `RenewalTest` failed without the fix, and so did `MonitorTest`, which now compares the three lists.

**Cost.** None.
