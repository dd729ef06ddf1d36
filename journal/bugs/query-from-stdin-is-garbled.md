# A query on standard input was garbled, and a locale's digits stopped commands

**Shown by** `WHERE name = 'Zürich'` in Latin-1, piped to `query -`, which counted 0 rows and exited with 0; and by `LC_ALL=ar_EG.UTF-8`, under which `up` and `query --files` failed.
Found by an independent test of [the fix for arguments](query-in-the-c-locale.md).

**Cause.** Bytes that are not UTF-8 became U+FFFD. Ports and SQL were formatted in the default locale.

**Fix.** Such input is refused. Every command and node formats in the root locale.

**Test.** `LocaleTest.soAreSuchBytesInAQueryOnStandardInput` and `numbersAreNotWrittenInTheLocalesDigits`.

**Cost.** Reports group their digits the same way in every locale.

**Attacked** by an independent test, at e78dc49d. Latin-1, UTF-16, surrogates, a cut character and a NUL on standard input all failed, and `load`, `query`, `query --files` and `status` were right under Arabic, Turkish and Latin-1 German locales.
