# Regular expressions

**The problem.** Release 0.1 translated a pattern for RE2/J, and asked for the longest match unless the pattern had a
reluctant quantifier. That is not PostgreSQL's rule. There the first quantifier decides for the whole match, and the match
is then divided among the groups from the top down, so `(.*?)(\d+)` finds `abc1` in `abc123`. RE2's word boundary knows only
ASCII and cannot tell `\m` from `\M`.

| option | why not |
|---|---|
| Keep RE2/J, and refuse the patterns that could differ | `\y` could differ on any text with an accent. Refusing that [was tried](changes.md), and refused ordinary searches. |
| `java.util.regex` | It backtracks without bound, and takes the first alternative where PostgreSQL takes the longest. |
| A port of Henry Spencer's engine, which PostgreSQL uses | Not tried. It finds groups by trying one division after another, which is not linear. |

**What we did.** `expression.regex` has a parser, Thompson's automaton, and Spencer's division of a match. Each part of the
pattern is a subgraph that can be run alone, in either direction. To divide a span between a part and the rest, the rest is
run backwards from the end and the part forwards from the start: two passes, however many divisions there are. `LIKE` runs on
it too, and RE2/J is gone. As before, finding *all* matches can read the text once for each.

**How we know.** A test compares every match and group of random patterns with PostgreSQL, and another the syntax of random
strings of tokens. The first 30,000 of each found one difference: PostgreSQL forgets the greed of `(x){1,1}?` at the end of
a branch, and now so do we. 400,000 found two more, from one bug of ours. The rounds of `x{0,3}` all led to one exit, so a
backward run from there left its subgraph and came round through an enclosing loop. After that, 400,000 of each agreed,
but for those that we refuse or that PostgreSQL finds too complex.

**Speed** was not the aim. Milliseconds for 500,000 texts of 85 characters, the best of four, on three cores of a busy machine:

| | RE2/J | now |
|---|---|---|
| `~ 'ab[0-9]+c'` | 70 | 183 |
| `~* '^a.*rue'` | 124 | 183 |
| `~ '(foo\|bar\|fed\|abc)$'` | 1,383 | 366 |
| `LIKE '%a_c%9%'` | 744 | 783 |
| `regexp_replace` of every `\s+` | 779 | 265 |
| `regexp_match` of `(\w+) (\d+) ` | 972 | 1,034 |
