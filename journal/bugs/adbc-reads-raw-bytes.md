# adbc-reads-raw-bytes

**Symptom.** Arrow's ADBC driver returned every column as raw bytes, without an error.

**Cause.** It chooses a decoder by the name in `pg_type.typreceive`, which was a number. The names in `pg_proc` were not PostgreSQL's either: `date_recv` has an underscore, and `int4recv` has none.

**Fix.** `regproc` is a type like `regclass`, which prints as a name and compares as a number. `typinput`, `typoutput`, `typreceive`, `typsend`, `prosupport`, `amhandler` and `oprcode` have it.

**Cost.** A cast to `regproc` used to give text for any name. It now gives 0A000 for a function that `pg_proc` does not list, as most built-in ones are not. A function's name is looked up and shown as if the search path were `public`.

**Test.** `OidAliasesTest`. The driver itself, release 0.11, read numbers, text, times and arrays as Arrow types, and ingested a table. It gave `json` and `geometry` as bytes.
