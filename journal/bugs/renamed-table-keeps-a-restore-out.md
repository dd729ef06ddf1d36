# A renamed table kept its own backup out

**Found by** an independent test of the operator's tools.

**How it showed.** A spoilt table with a serial column or an index is renamed, and `restore --table` of its old name failed with 42P07. Nothing was changed.

**Cause.** As in PostgreSQL, sequences and indexes keep their names through the rename, and the backup defines others of those names.

**Fix.** A restored index gets a number, as a key did already. The backup names a sequence in the text of defaults, rights and views. So within the restore's transaction the cluster's sequence lends its name, and at the end the restored one is renamed, such as to `t_id_seq1` (`TakenSequenceNames`). This happens only if both belong to columns.
Leaving the name with the restored sequence lost, since `currval('t_id_seq')` in a program that uses the renamed table would silently mean another sequence.

**Test.** `RestoreBesideOthersTest.testTableComesBackBesideItsRenamedSelf` failed without the fix.

**Cost.** The audit has three renames for each such sequence. A function whose quoted body names the sequence goes on meaning the cluster's.
