# An upgrade with long definitions left a catalog that neither release opened

**Shown by** `upgrade-with-long-definitions`: with a `CHECK` of 470 KB and 70 loads, the upgrade from 0.1 stopped with `one transaction can write at most 16 MiB`, after it had locked 0.1 out.

**Found by** the review of 2ac506ec.

**Cause.** `CatalogMigration` rewrote a hundred entries at a time, whatever their size, and looked at them only after it had rewritten the head.

**Fix.** A batch ends at 1 MiB. Every entry is decoded and measured before the head is touched, so a damaged one, or one that no transaction can hold, is refused while 0.1 still starts.
A catalog that was left half migrated goes on from where it stopped.

**Test.** `LargeMigrationTest`. The store in memory now has the real one's limit.

**Cost.** The migration reads every entry twice; not measured.
