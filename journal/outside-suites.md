# Running PostgreSQL's own tests

**The problem.** Our cases test what we thought of. PostgreSQL's 41,000 statements do not share our blind spots, but their
expected output assumes that every earlier statement worked, and Geoquilt refuses many.

**Lockstep.** So the oracle is a live PostGIS, and a statement commits in both systems or in neither. A table that Geoquilt
cannot create then exists in neither, and whatever reads it is "rejected by both", which we count apart from "equal". Geoquilt
had no savepoints then, so after a failure inside a script's transaction both roll back and repeat it. One thing escapes:
PostgreSQL's sequences move even in a transaction that is rolled back.

**The suite was not enough.** After its findings, a throw-away script called each scalar function, operator and cast that we
have with the edge values of its types and with NULL, and fed random text to each parser and template: 130,000 expressions.
It found more than the suite had, and `sql/scalars.sql` keeps a case of each kind:

- `to_date` and `to_timestamp` cut a field at its usual width, so `2020-01-123` was the 12th. A regular expression made from
  the template could not follow PostgreSQL's rules for skipping, and a small parser replaced it.
- `IN` gave all its operands one type, and `= ANY` the array's. PostgreSQL gives the *list* one type and then chooses an
  operator, so a `real` meets a `numeric` in double precision.
- `INTERVAL '1:30.5'` is minutes and seconds. Negating an interval went through a double.
- `timestamp(0)` rounds a half away from the year 2000, where PostgreSQL's count begins.
- `width_bucket` of numerics was computed in doubles, and `to_char` of a float printed digits that it does not have.
- An array literal kept a backslash and lost the space that it escaped.

We had expected the functions that are not strict to be the large class. There were three.

**Where we did not follow.** PostgreSQL 15 drops the fraction of `INTERVAL '1:30 0.7 weeks'`, and its `width_bucket` puts 10
beyond a range from 1e30 down to -7. Both look like its bugs.

**What was left after that.**
- `COPY` differed on 7 of 2,500 random inputs. An end-of-data mark inside the header is now an error, and a lone backslash as
  the last byte no longer hides a NULL.
- All arrays of strings were `text[]`, which cannot say whether its spaces are padding: either rule for `= ANY` was wrong for
  some. They now have PostgreSQL's three types. We had expected that to be large, but every array function was already defined for each type.
  `varchar[]` was needed too, since a `char(n)` ignores the trailing spaces of a `varchar` and not those of a `text`.
- `COLLATE "C"` would need a collation on every value, and second versions of the case functions and letter classes. Its usual
  use is `ORDER BY`, so the parser refuses the functions that it may reach instead.
