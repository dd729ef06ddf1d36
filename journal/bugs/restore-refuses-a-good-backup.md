# One odd definition failed the whole restore

**Shown by** `restore-refuses-a-good-backup`, in all its scenes. Beside it: a `CHECK` that reads `now()`, and constraints whose generated names exceed 63 bytes.

**Found by** the review of 2ac506ec.

**Cause** A restore made each definition, and loaded each row, as if it were new, so all of today's rules had to hold in the restoring session. And:
- `bpchar` was printed as `character`, which means `char(1)`;
- every write planned every default, used or not;
- `COPY` took an empty line for one field, and a query of no columns stored its hidden one;
- a recursion kept its first term's modifier for all rows;
- the catalog took 16 MiB in a transaction, but 16 million characters in all.

**Fix** A restore puts back what was stored (`RestoredRelationGrammar`, `RestoredRows`): rules and queries as text, views with their types, rows without checks or modifiers.
Each cause in the list is mended too. A version that is too large for one transaction has some chunks written ahead (`EarlyChunks`); a lower quota would have left existing backups unusable.
Release 0.1 had no quota, so a restore may bring twice as much. The restore's session ignores the timeouts and read-only mode that roles give it.

**Test** `FaithfulRestoreTest`, `EarlierBackupTest`, `RandomBackupTest`.

**Cost** `system.define` of a table or view needs an administrator, as a restore always did. `system.definitions` has a column `types`. Speed not measured.

**Attacked.** Someone who did not write the fix forged manifests; one [moved the counter of an existing table](forged-manifest-moves-a-counter.md).
