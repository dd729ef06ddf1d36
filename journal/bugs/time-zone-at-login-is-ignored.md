# A time zone given at login was ignored

**Shown by** `time-zone-at-login-is-ignored`: under `PGTZ=America/Los_Angeles`, `'2020-01-01 20:00'` was stored eight hours off, and an instant assigned to a date a day off.

**Found by** the review of 2ac506ec.

**Cause** `Settings` dropped the parameter, since pgJDBC always sends it and only UTC could be computed in.

**Fix** The zone is followed. `SessionZone` is bound while a session plans, reads and prints; `InZone` writes it into each call that depends on it, so workers need no setting.
The literals of stored definitions are read in UTC, as they always were, and `TimeLiterals` writes the author's offset into new ones. Generated columns are computed in UTC, since an alteration computes them again. The commands set UTC. Refusing all that depends on the zone lost: `now()::date` would have failed for most users of pgJDBC.

**Test** `TimeZonesTest`, and `TimeZonesAgainstPostgisTest` for every such function in ten zones.

**Cost** Nothing stored changes its form. Outside UTC an unknown zone now fails the login, and `TZ` in `to_char` is refused. Speed: not measured.

**Attacked.** Someone who did not write the fix compared about 150 statements across zones with PostGIS, among them views, defaults, checks, `ALTER`, `LIKE` and 200,000 rows on workers; no answer was wrong, but [two ordinary uses were refused](refusals-outside-utc.md).
