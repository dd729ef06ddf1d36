# A restored view ran as the administrator

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** `restore --table` put a view into a cluster that lacked its owner, whom a policy had bound. Every reader then saw the hidden rows through it.

**Cause.** `OWNER TO` a missing role only warns, so the view stayed with the administrator. The client dropped the warning.

**Fix.** Such a view gets `security_invoker`, so it shows each reader only what that reader may see in its tables. A materialised view keeps its rows as a plain table, since a refresh would store the administrator's sight. The warnings are printed.
Making the missing role lost: a later whole restore would pass over that user and its password. Refusing lost, since moving a few tables to another cluster is ordinary.

**Test.** `ClosedRestoreTest.testViewsOfAMissingOwnerDoNotRunAsTheAdministrator`. Without the fix it failed at its first check, that a remark names the owner.

**Cost.** None that is known.
