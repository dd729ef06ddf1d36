# Any user could set an administrator's password

**Found by** an independent test of rights.

**How it showed.** A user ran `ALTER ROLE ann SET role = 'boss'`, logged in again, and ran `ALTER ROLE boss PASSWORD 'x'`. The option `-c role=boss` at the login worked too, and stored nothing.

**Cause.** Only `SET` checked the parameter `role`. The design relied on a false role having no privileges, but a role's own password and defaults need none. So a session that had lost its role by a `REVOKE` could also still set that role's password, and make a temporary view in its name.

**Fix.** Every value of a parameter passes `Settings.permitted`. A stored default that is refused, for whatever reason, gives a warning and is ignored, as in PostgreSQL; a refused option at the login ends that login. Checking at `ALTER ROLE` was no option, since such defaults are already stored and a membership can end later. A definition and a change of users check at the statement, and again at the commit, that the user may act as the role.

**Test.** `RoleDefaultsTest`. Without the fix, `current_user` was boss, the login with the option succeeded, the lost role's password was committed, and a default of an unknown parameter ended the login.

**Cost.** A login that names a role reads the users from the catalog once more.

Ignoring a refused default also mends the login in `role-default-of-0.2-locks-everybody-out`, where release 0.2 had stored a `lock_timeout` of `5 seconds`. `ClosedRestoreTest` covers the backup of that case.
