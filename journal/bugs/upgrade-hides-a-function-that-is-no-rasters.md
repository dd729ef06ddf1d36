# A new built-in function took over the calls of stored SQL

**Found by** an independent test of upgrades.

**How it showed.** Under release 0.4 a user defined `pg_size_pretty`, and a view called it. Release 0.5 built that name in, and the view gave other values without a word. The changelog excused only the names of raster functions.

**Cause.** The text is stored with the oids that it was bound to, but the parser, the aggregates and the session all decide by name before anybody looks at those oids. Even `public.f` was no help, since PostGIS's functions may be written so.

**Fix.** A bound call whose name is taken is given the schema `pg_public` before its text is parsed (`ShadowedCalls`). That schema has only the users' functions of `public`. So no later stage sees a built-in name, whether that is a scalar function, an aggregate, a cast or a function of the session.
All three kinds of stored text pass one place for this, `ViewText.tokens`.

A backup has texts and no oids. So a restore reads a bare call as one of the user's function, if the backup has one of that name and number of arguments. New backups write `pg_catalog.` before a call that means the built-in one. `pg_dump` writes `public.`, which means the user's function in PostgreSQL.

| option | |
|---|---|
| ask the bindings in `FunctionCalls.overloads` | It mends the sample, but not aggregates, casts, the session's functions or backups |
| rename the user's function in the upgrade | Every later release would need its own list, and scripts that drop or grant the function would break |
| let the user's function win everywhere | Programs for 0.5 that call the built-in one would change |

**Cost.** None was measured. A text is parsed once more only if it is bound to such a function.

**Test.** `ShadowedFunctionsTest` tries a view, a `RETURN` body and a policy for six kinds of name, each also through a backup. It failed without the fix.

**What is left.** As in PostgreSQL, a client's own statement and a quoted body call the built-in function. A backup of 0.5 cannot tell a view that was made after the upgrade from an older one, and takes both for older.
A restored policy that calls a function whose name has become that of a set-returning one is refused.

## A body of release 0.3

An independent test of this fix found that a `RETURN` body of release 0.3 still changed its meaning, since that release stored no bindings for it. Such a body is now read as one from a backup is.
So a new body gets `pg_catalog.` before a built-in name that an older function of a user also has. `ShadowedFunctionsTest.testBodyWithoutBindingsKeepsItsFunction` failed without that.
