# Without a locale, commands garbled their arguments

**Shown by** `geoquilt query "SELECT count(*) FROM z WHERE name = 'Zürich'"` with no `LANG`, which printed 0. `load bör b.csv --replace` replaced the rows that `load bär` had loaded. Found by an independent test of clients.

**Cause** Java decodes arguments in the locale's encoding, here ASCII, and puts U+FFFD for every other byte.

**Fix** The launcher takes `C.UTF-8` if the locale is ASCII or is not installed. An argument that still has U+FFFD is refused, with the exit code 2.

**Test** `LocaleTest`.

**Cost** That character cannot be given on the command line; SQL has `chr(65533)`. The launcher runs `locale` once; not measured.

**Attacked** by an independent test, at e8c06345. Arguments and file names were right or refused in ten settings of the locale; Latin-1 SQL on standard input is still garbled, and Arabic digits break `up` and `--files` ([what became of it](query-from-stdin-is-garbled.md)).
