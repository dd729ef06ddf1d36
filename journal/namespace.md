# One namespace of relations

## The problem

The catalog was a list of tables, searched by name. Everything else was pretended, and each pretence had its bug:

- `CREATE INDEX` did nothing, so it succeeded twice, and `DROP INDEX` of nothing succeeded.
- A sequence was a rule of a table, so a table could take its name.
- A temporary table was stored under a prefix and its name. SQL cuts names at 63 bytes, so an administrator's `DROP` could hit another table.
- `ADD COLUMN` copied a table under a new id, so its OID changed. `Ancestry` patched that for labels alone.
- A view named its tables, so they could not be renamed.
- Each statement of a transaction applied all its edits again, and each edit sorted all tables. That is [cubic](bugs/restore-of-many-tables.md).

Rights, policies and history all need a lasting id to hang on, so the model was changed once, and the format with it.

## The model

`Namespace` holds schemas and relations in persistent maps: by oid, by schema and name, by storage id, and the dependencies in reverse.

| decision | chosen | what lost, and why |
|---|---|---|
| maps | PCollections' `TreePMap` | Copying a Guava map for each change is linear. A hash trie is as fast, but users choose names, and could make them collide |
| what a commit changed | each namespace keeps a list of the oids changed since it was loaded | Comparing all relations by identity is linear for each commit, in four places. It remains as the fallback, and a test compares the two |
| identity | `oid()` lasts; `Table.id()` names storage, as `relfilenode` does | Keeping the id through a copy would let a scan's id mean two sets of columns in one transaction |
| oids | a counter of their own | My first design took them from the id counter. Every commit advances that, so at 1,000 commits a second they would leave 32 bits in 49 days. They still wrap, as PostgreSQL's do, and skip a number that is in use |
| a view | a `Table` with a rule, as in PostgreSQL; `RelationKind` tells | A type of its own would double every path for materialised views, which are both |
| an index | a rule of its table, from which the namespace derives a relation | A stored object of its own needs its name kept equal to its constraint's, and cascades for every dropped column and move. The price of a rule is that `TableEdit` must merge the indexes of two transactions |
| a sequence | a stored object | It can outlive any table |
| column ids | beside the columns, in `ColumnIds` | Inside `Column` they would spoil its equality, which results and `system.append` rely on |
| a temporary schema | made by the transaction that first needs it, and names its gateway | A commit of its own would be missing from a `REPEATABLE READ` snapshot |
| a temporary table and a lasting namesake | the temporary one hides it, as in PostgreSQL | That brought a danger which PostgreSQL lacks: after another gateway has swept a live session's schema, its `TRUNCATE t` would empty the lasting `t`. So such a session fails until `DISCARD ALL` |

**Views** keep their text, and a `ViewSource` for each name in it: the oid, and the names and ids of the columns of that day. The planner shows the table
to the view under those names. The other way was to rewrite the text at each rename. That needs to know which table each bare column belongs to, which only
validation knows, and it makes every rename write all dependent views. Only a backup needs today's names. `ViewText.current` puts `"new" AS "old"` in the place of a renamed
table, and a subquery in the place of one whose columns differ. A subquery has no primary key and no schema, so a rare view cannot be written so. `ALTER` plans the
rewritten text, and refuses if that fails; a backup that loses a view would be worse.

The old test of whether a view can notice a column missed whole rows (`row_to_json(t)`) and column aliases (`t (a, b)`). `TableReferences` counts both.
I then assumed that a whole row keeps the columns of the view's day, as a star does. An independent test showed that PostgreSQL gives it those of today. So `ALTER TABLE` binds such a view anew.

**Names** are resolved by `NameResolver` alone. `UPDATE` and `DELETE` are still rewritten as queries. Their target used to be written `public.t`, so that no `WITH`
query could hide it; now it has the reserved schema `pg_search_path`. The validator knows a table by its last name, so with two schemas
`raw.t.id` inside a subquery on `clean.t` would silently have meant the inner table. That is refused. So is `public.t.id` for a table that has an alias, which the validator used to accept:
it let a rewritten view pass the test above, though an inner relation of that alias could capture the name.

## The format

A root listed every table, at 8 bytes each, twice in each commit. Now objects are hashed into 64 pages. A page of up to four lies in the root, so a small catalog
writes no more chunks than before. Writer and reader touch only the pages that changed.

| upgrade | verdict |
|---|---|
| derive indexes whenever an old version is read | It cannot be killed, but needs oids that every node derives alike and that no counter gives out, for ever |
| rewrite the head in place | The lists of dropped chunks in its neighbours would have to change too |
| **one ordinary commit**, between the fence and the mark that it is done | Chosen. It is atomic already, and old versions are only read for their parts |

A version is made before the coordinator notes its start, which I first overlooked. A catalog that had gone back by exactly one commit would then have looked
whole to a worker. So the upgrade notes a start of its own. It must not use `noteStart`, which may rewrite the identity, and so mark the upgrade as done.

Keys of two tables could have one name, as after a rename and a new table. The later one gets a number, in an upgrade and in a restore. Format 2 did not say which
keys came from `CREATE UNIQUE INDEX`, so all become constraints.

## For rights, policies and history

- **Owners** are recorded in `RelationIdentity` and `Schema`, by user name, and are empty after an upgrade. Nothing reads them yet: `OWNER TO` has no effect, the catalogs show the
  session's user, and a restore makes the restorer the owner. A user who is dropped and made again would inherit, so users need oids, or `DROP USER` a check.
- **Grants** belong in `ObjectHeader`, and by column id. `Table.isDefinedAs` ignores the owner, and `TableEdit` keeps a new identity only if the definition changed, so both must learn of them.
  The schema `public` is stored once it differs from `Schema.PUBLIC`.
- **Checks of rights** have two places: `StatementBindings.find` for all that a query reads, where a view's own bindings would carry its owner, and `NameResolver.require`
  for targets. A statement is still tokens, so there is no bound statement that lists them; the columns that it uses are known only after pruning.
- **Time** is `Snapshot.committedAt`. It never goes back, but two versions may share it, and it is the epoch for versions before the upgrade.
- **Left as it was:** statistics are in the version; `attnum` is a position, and not the column's id.
- **Still linear in the catalog:** each commit with rows sends the list of all parts to the workers that it probes (`WriteSet.keptParts`); a commit that adds a definition sums all
  definitions for the quota; the system catalogs are built whole for each query that reads them.
