# REFRESH stored its caller's parameters for another role

**Found by** an independent test of rights.

**How it showed.** An analyst's view called `current_setting('app.key')`. An administrator's refresh stored that session's value where she could read it.

**Cause.** The refresh ran with the owner's rights, but with the caller's parameters. PostgreSQL does the same.

**Fix.** If a stranger owns any text of the refresh, it fails with 42501 when it reads `pg_settings`, or a value of `application_name` or of a parameter with a dot. A name that the caller's own materialised view spells out is allowed. Reading such parameters as unset lost, since it would store other rows without a word.

**Test.** Five cases of `RefreshSettingsTest` failed without the fix.

**Cost.** An administrator who wants a parameter in another's materialised view must first take that role.
