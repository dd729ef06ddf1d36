# A missing feature is not a syntax error

**Problem.** Our grammar reads a part of PostgreSQL's. Where it stopped, it said 42601, "syntax error", and an analyst
went looking for a typo in a correct statement. It should say 0A000 and name the feature.

**How to know what is valid.** PostgreSQL parses a whole message before it runs any of it. So `SELECT 1/0; STATEMENT` fails
with 22012 if the statement is grammatical and with 42601 if it is not, whatever tables exist. We asked that of every distinct
statement in PostgreSQL 15's and PostGIS 3.3's regression suites, and of 40,000 random derivations from PostgreSQL's own grammar
file, on a seed that had not been used to write the rules.

| grammatical statements | how many | 42601 from our parser in 0.1 | now |
|---|--:|--:|--:|
| the two suites | 38,483 | 1,699 | 19 |
| random derivations | 36,583 | 9,964 | 161 |

Nearly all that remain get 42601 from PostgreSQL too, later: an option of `COPY` given twice, `DEFAULT` as a value,
an expression as a type's modifier. A few more rules were added after this count.

| option | for | against |
|---|---|---|
| a second, complete grammar that only recognises | exact | PostgreSQL's own is native code; a port is a second parser to keep in step. Not built |
| a refusal at each branch of our grammar | as we did for the common cases | about 70 more, in code that should show what we do read |
| **error productions in one table**, asked only after the grammar has failed | cannot refuse what we can read; names the feature | sees only twelve tokens on each side |

**What it costs.** A statement with a missing feature and a mistake gets 0A000. Of the suites' 339 ungrammatical statements,
125 do now, against 118. A first rule took a missing semicolon between two `INSERT`s for a nested change; a test now holds
common mistakes to 42601.

**A wrong guess.** We expected the suites to cover the grammar. The derivations found more, such as
`WHERE CURRENT OF`, `ONLY (t)` and `REFRESH ... WITH DATA`.
