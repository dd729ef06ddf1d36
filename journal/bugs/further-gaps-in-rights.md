# Five more small gaps in rights

**Found by** leads from an independent test of rights, and a reading of the code.

**How it showed.** `currval` and `lastval` worked after a `REVOKE`, and so did `nextval` and `setval` in an older transaction. A member without `INHERIT` could reassign or drop its group's tables. Anybody's default privileges could fill another's schema. The console's system tables lagged behind a `REVOKE` at another gateway.

**Cause.** Folding `currval` into a constant skipped its check, and sequences were judged by the transaction's snapshot. `REASSIGN OWNED` asked only for membership. Defaults had no share. The console did not refresh its copy of the users.

**Fix.** Each makes the check that it lacked. In another's schema, a user who is no loader has 4,096 characters of defaults, and all together half of its room.

**Test.** Four tests of `SmallRightsTest` failed without the fixes. `testRevokeOnASequenceGovernsAnOlderTransaction` was written with its fix, and was not run without it.

**Cost.** None was measured or is expected.
