# The console kept guesses and terminated requests

**Shown by** an [attack](../second-attack.md): after a stranger's 6,000 guesses under different names, a real login waited 12.9 s. And a download whose client did not read stayed in `pg_stat_activity` after `pg_terminate_backend`.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** A request left the lobby of 500 before its password was checked, so any number could wait, each with 32 kB of headers. A terminated session's thread stayed in its write, for up to an hour.

**Fix.** `WaitingLogins` admits 200 from an address and 500 in all. `SeverableOutput` cuts the answer off a second after the termination, as the SQL port does.

**Test.** `ConsoleTest.aRequestWhoseClientDoesNotReadCanBeTerminated`; `WaitingLoginsTest`, which tests the bound alone.

**Cost.** During a flood from a user's own address, that user's login may get 53300. Tokens are not affected.
