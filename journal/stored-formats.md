# Stored formats

## A schema for the catalog

**Problem.** Each entry of release 0.1 began with a hash of a Java record's class and field names, and a rule's kind was its place among the
classes in alphabetical order. Renaming a field made every cluster unreadable, and no test noticed. The search for more of this found types stored
in segments by their constants' names, a row's form and a shape's WKB code by ordinal, and a backup's keys by Jackson's reflection.

The catalog is now Protocol Buffers. Its small records are the generated messages themselves, and seven that each held one number became one. Tables, tiles and
users keep their own classes, and are mapped by hand, since a mapping by name would be the old mistake again. Segments keep their grammar: they are read in place.

Two tests guard this. One opens clusters that each release wrote. The other reads the compiled code that stores or places rows, and fails on a name or an ordinal.
When it was first run it named the two calls in `Descriptor` that were still to be mended. As a trial, two constants, two fields and a rule's class were renamed and
`Form` was reordered: both fixtures still opened. A changed field number failed the first test, and a planted `ordinal()` the second.

## Migrating it

These were weighed, and only the last was built.

| way | against it |
|---|---|
| one transaction | 20,000 labelled loads are 40,000 entries, beside every kept layout, and a request has 16 MiB |
| a new tree, then a switch | twice the memory, and a half-built tree to clear after a kill |
| read both forms for ever, and rewrite nothing | old entries would stay without a checksum |
| **rewrite in place, by compare-and-set, and read both** | the order matters |

The head goes first, since 0.1 can do nothing without it, and the identity last, since our nodes wait for it. Both forms stay readable because a forgotten gateway of 0.1 still
writes its pin before it finds out. The coordinators wait until no node of 0.1 is up, so a rolling restart stalls at its first node while the others serve.

By hand, on three coordinators and four workers with 3 million rows and 3,000 labels: `kill -9` of everything with 67 of 6,450 entries rewritten, and again with 5 of 36
segments rewritten and four in the making. The third start gave all 3,068 lines of the answers as before, and so did a start with a worker's and a coordinator's old disks and two
other workers killed. Release 0.1 stopped on the half-migrated directory and on the migrated one, and left the latter's segments as they were.

**A mistake.** The first migration missed the controller's entry, which is in no directory. The test that looks at every entry found it.

## Whose segment is it?

**Problem.** With its lineage file deleted, a worker's directory from an earlier cluster was believed: every cluster numbers its parts from 1.

The cluster's id in each segment mends that, but not a catalog that was restored from old disks and gives an id out again. Ids cannot be made random, since a row's id has
only 35 bits for its part's. So each part also has a random *nonce*, in the catalog and in its segments, and a task sees only segments whose nonce is its snapshot's. A merged part's is the sum of its sources',
which every worker can work out. A task that meets another nonce only says *missing*. Renaming the file there and then was rejected: one stale gateway could have put every replica aside.

Segments of 0.1 are rewritten, not listed in a file of adopted ones, which would have been one more file whose loss matters. It cost 1.6 s for 135 MiB. The evidence is the lineage file
in its old form. It is renamed only after the last segment, so it also says that the work is unfinished, and a file of 0.1 that is copied in later is never adopted. This is why a
worker's own new lineage file must not count: a foreign directory would be believed at its second start.

**A wrong guess.** That the catalog's types, counts and extents would give away a file that was put into a good directory *before* its upgrade. With the files of a cluster that had run the same script,
two were refused, but one passed, and a row came twice. So the files of one part are now also compared where they overlap, and both go if they differ.

**Not covered.** Such a file is still believed if it fits the catalog and has *replaced* the worker's own, or overlaps none; if its part is unknown, it is adopted and deleted as garbage.
Only a comparison between workers could do better. A worker that holds a reissued id while the load that takes it is still open never serves it, but counts as a replica of it until its next start.

## Four releases under 0.5

Directories and backups of b587c5f, cab2c210, 7e613a31 and f2506047 all gave the same rows. Nothing had to be mended.

| check, for each of the four | build | |
|---|---|---|
| `faults/upgrade` | that of d12dde21 before the packages moved, and 2c89eaa7 | passed |
| the same with `CRASH=1`, which kills the old cluster | the first of those | passed |
| by hand, with Atlas | the first of those | passed |

`faults/upgrade` had deletes, views, sequences and labels. For releases 0.3 and 0.4 it now also has a schema, a policy that calls a function, a blurring view, a producer, a named snapshot, an unnamed version, and a dropped and a truncated table in the history.
Every cluster then takes a load of 50,000 rows and a restart, and one table is restored from the backup's named snapshot.

By hand, the old release's `demo` loaded Atlas on four workers. After deletes and updates 872,258 rows were left, and it was killed just after 50 small loads.
Every row of each table and a three-way join were compared after the upgrade, after a drain, after more deletes and a restart, from the old backup, and from a new one.

- `backup --since` a backup of an earlier release writes every table whole, and says so.
- `system.added` reaches back to a version of 0.3 or 0.4. One of 0.1 or 0.2 has expired, since those kept no history.
- The script's first run failed by its own mistake. It expected a backup to list a producer's loads in `system.loads`, but only the last number is kept, which the script now tests by sending it again.
