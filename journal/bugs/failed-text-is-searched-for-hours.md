# The words of a failed statement were searched in quadratic time

**Shown by** an [attack](../second-attack.md): a syntax error beside 100,000 combining accents, from a user without a role, kept a core for over 25 s after its timeout of 1 s. So could an error that quotes such a text.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** `BlockFailure` and `PendingLabel`, both new since 2ac506ec, search text in code that no checkpoint reaches. At each combining mark, Java's `\b` walks back to its letter.
The pattern for `CREATE TABLE ... AS` also took hundreds of steps a character.

**Fix.** The patterns look at one neighbouring character. In a text of over 32,768 characters, the word `table` alone is taken for a load.

**Test.** `HostileSqlTest.theWordsOfWhatFailsAreSearchedInLinearTime`.

**Cost.** So long a text that has that word and does not parse uses the session's label up.
