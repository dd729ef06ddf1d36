# An open GRANT went to a namesake

**Found by** the review of 7e613a31.

**How it showed.** A role was dropped and made again while a `GRANT` to it was open. The new role got the privilege.

**Cause.** Grants, owners and policies hold names, and roles are committed apart from them.

**Fix.** The commit checks that each role that the transaction named still has the same stamp, and fails with 40001 if not. Roles still have no ids, so a drop and a creation that both fall between that check and the commit's own write would pass.

**Test.** `ProtectedObjectsTest.anOpenGrantDoesNotGoToANamesake` committed without the fix.

**Cost.** The first version compared the whole login stamp, so a grantee's new password failed the commit too, as `anOpenGrantOutlivesItsGranteesNewPassword` showed. A stamp now keeps its first part.
