# The signatures of dropped points took memory without a limit

**Found by** [an independent test of the fast paths](../attack-on-fast-paths.md), with a deep join before an anti-join that drops every point.

**Cause.** Room was checked only when a block brought a new class, and dropped points bring none.

**Fix.** a84ef6a3 checks after every block.

**Test.** `SignatureMemoryTest`. That mend was listed as unproved, so the check was taken out again for blocks without a class, and the test failed.
