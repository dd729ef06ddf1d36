# An open GRANT went to a namesake

**Found by** the review of 7e613a31.

**How it showed.** A role was dropped and made again while a `GRANT` to it was open. The new role got the privilege. After a first fix, `OWNER TO` and a temporary view still passed to the namesake, and an open `DROP ROLE` overlooked a later grant.

**Cause.** Grants, owners and policies hold names, and roles were committed apart from them.

**Fix.** The creation or drop of a role is now a version of the catalog, and both sides check inside the compare-and-set; see [references to roles](../references-to-roles.md).

**Test.** `ProtectedObjectsTest.anOpenGrantDoesNotGoToANamesake` committed without the first fix. Four of `NamesakeTest`'s cases committed without the second. `RoleReferencesTest` puts another node's commit between a check and its write, in both directions.

**Cost.** `CREATE ROLE` and `DROP ROLE` take a version, and race other commits for the head. The first fix compared the whole login stamp, so a grantee's new password failed the commit too, as `anOpenGrantOutlivesItsGranteesNewPassword` showed.
