# A renamed table keeps its own backup out (open)

**Found by** an independent test of the operator's tools.

**How it shows.** A spoilt table with a serial column is renamed, and `restore --table` of its old name fails with 42P07. Nothing is changed.

**Cause.** As in PostgreSQL, the sequence keeps its name through the rename, and the backup defines one of that name.

**Fix.** None was tried. The backup names the sequence in the text of defaults, rights and views, so another name would have to be written into all of them. Rename the sequence too.

**Test.** `RestoreBesideOthersTest.testTableComesBackBesideItsRenamedSelf` is expected to fail.
