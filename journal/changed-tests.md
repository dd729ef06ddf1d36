# Tests that the fixes changed

Each was judged by someone who did not change it.

- `BackupTest`: as strict. The unknown format is 3 now that the present one is 2; the rest is added.
- `ManyWritersTest`: as strict; only added to.
- `RandomRows`: a method is public; nothing else.
- `faults/blackbox/saving.py`: stricter. Its retried `CREATE TABLE AS` has no `IF NOT EXISTS` to lean on.
