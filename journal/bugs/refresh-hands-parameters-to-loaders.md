# A refresh handed parameters to all loaders

**Found by** an independent test of rights at 128b8ce3.

**How it showed.** A loader's view of `current_setting('app.key')` stored the key of the administrator who refreshed it. Beside that, a loader could comment on an administrator's function.

**Cause.** The refresh trusted every role that its caller holds, and what loaders make belongs to the role `loader`.

**Fix.** It trusts an owner only if that has all the caller's rights, since any member may have written a group's text. Only its owner comments on a function.

**Test.** `OneDoorTest.testRefreshTrustsNoGroupWithItsCallersParameters` and `testOnlyItsOwnerCommentsOnAFunction` failed without the fix.

**Cost.** A loader whose view is meant to read such a parameter must own it in person. The catalog does not say which member wrote a text.
