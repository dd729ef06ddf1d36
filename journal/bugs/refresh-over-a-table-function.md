# A view over a table function could not be refreshed

**Found by** the list of known faults of 7e613a31.

**How it showed.** The materialised view could be made. Its `REFRESH` failed, and so did replacing the function.

**Cause.** A view's text is bound by names, and inlining a query would mix the body's names with those. So only a client's own statement inlined.

**Fix.** `InlinedRefresh` writes the view's text with today's names, and plans it as a statement of the owner. Plain views still refuse such calls, since their bodies would read with the wrong role's rights.
A body runs with the owner's rights, so its author must be able to read every table of the refresh, as for an invoker's view. A refresher whose search path gives a body's name another meaning is refused.

**Test.** `QueryFunctionsTest.testRefreshRunsTodaysBodyOverTheViewsOwnTables` failed without the fix. `testAnothersBodyStoresNothingThatItsAuthorCannotRead` fails without the check of authors.

**Cost.** That check is stricter than PostgreSQL's, and also covers the tables that only the view itself names.

The case `functions-and-views.sql` has a block of this name.
