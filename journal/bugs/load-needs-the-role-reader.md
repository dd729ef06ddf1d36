# The command load needed the role reader

**Found by** an independent test of rights at 128b8ce3.

**How it showed.** An analyst could `COPY` into her own table, but `geoquilt load` failed, and she could not read `system.snapshot`.

**Cause.** The command looks its label up in `system.loads`, and the whole schema was for readers.

**Fix.** Every role can read `system.snapshot`, and its own rows of `system.loads`.

**Test.** `OneDoorTest.testRoleWithOnlyGrantsSeesItsOwnLoadsAndTheVersion` failed without the fix.

**Cost.** None. `--writers` still needs the role `loader`, since it moves tiles.
