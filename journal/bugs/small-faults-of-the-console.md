# Six small faults of the console

**Found by** a trial of seven everyday jobs in a browser, at release 0.4.

| how it showed | cause | fix |
|---|---|---|
| SIGTERM cut a running script at once | A node had room for one way of finishing its work, and the PostgreSQL listener took it | A node waits for all its parts together. The console refuses new work with 57P01 meanwhile |
| An error in a script did not say where it was | | The hint gives the statement's number. Tokens keep no line, so no line is given |
| A change of one's own password ended the login without a word | The page is reloaded as soon as its token fails | The login form says that `ALTER ROLE` succeeded |
| After a listed query was chosen, later runs stayed on "Plan and work" | Choosing it switched the tab for good | The next run switches back, unless the user had chosen that tab |
| A point at 89 degrees north was drawn at 85 | Web Mercator ends there | A notice counts the rows that lie wholly beyond. A ticked table has no such notice |
| On a phone, Stop was out of sight | The list of queries had seven columns of fixed width | A narrow screen leaves out three of them |

The list of queries also names the sessions for which a write waits.

**Cost.** None was measured.

**Tests.** `ConsoleTest.testStoppingGatewayLetsARunningScriptEnd`, and the last tests of `PageResultsTest` and `PageWritesTest`.
