# Pruning told the exact width of the widest hidden shape

**How it showed.** A policy hid some rows of `hz`. A reader joined two open tables with a condition that fails for one point, 27 degrees from a window on `hz`:

    SELECT count(*) FROM m JOIN zones z ON ST_Intersects(m.g, z.g) AND z.id IN (7575, 505)
      AND (CASE WHEN m.id = 301301 THEN m.id::text || z.id || 'x' ELSE '1' END)::int > 0
    WHERE EXISTS (SELECT FROM hz v WHERE ST_Intersects(m.g, v.g) AND v.id <> z.id + 9
      AND ST_Intersects(v.g, ST_MakeEnvelope(2, 2, 3, 3, 4326)));

It answered, and failed once a hidden shape of 40 degrees had been added far from both. Moving the window would find that width by bisection. It told no place.

**Cause.** A window on any table of a join now prunes the tiles of the scanned one, after it is widened by the table's span and bulge. `Concealment` hid the extent and the keys, but left those two exact.

**Fix.** `Concealment` rounds both up to a power of two. So the window of a reader under a policy may grow by twice the widest shape, and not once.

**Later.** The order of magnitude still showed. Now such a condition [is first tried by itself](errors-told-the-boxes-of-hidden-rows.md), and fails wherever its row lies.

**Test.** `ConcealmentTest` failed before the fix.
