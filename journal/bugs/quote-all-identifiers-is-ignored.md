# `quote_all_identifiers` changed nothing

**Found by** an independent check of the promises.

**How it showed.** With the setting on, `quote_ident('a')` and `format('%I', 'a')` gave `a`.

**Cause.** It was listed among the settings that only tune PostgreSQL.

**Fix.** `quote_ident` follows it, and `format` refuses a template that may have `%I`. To refuse the setting would have stopped `pg_dump --quote-all-identifiers`.

**Test.** `OwnSettingsTest.testAllIdentifiersAreQuotedOnRequest` failed without the fix.

**Left.** Definitions and `regclass` values are printed with the usual quoting, which means the same.
