# Definitions conflict, and are never merged

## The problem

The commit of release 0.3 combined one transaction's columns with another's rights. What "the same table" means was listed by hand, and a field that was not listed never conflicted.
Policies and added columns were not listed. That [exposed hidden rows](bugs/policy-merges-with-an-open-alter.md) and [lost a column](bugs/append-loses-an-added-column.md).
`system.append` had a commit of its own, which [skipped dependencies](bugs/policy-outlives-its-table.md) and [the last check of rights](bugs/append-commits-without-its-role.md).

## The rule

| a transaction that | conflicts with a change of | compared by |
|---|---|---|
| redefines or drops a table | anything but its rows | `Table.hasDefinitionOf` |
| changes what uses a table, or what it uses | anything but its rows, grants, comments and plain indexes | `Table.hasStructureOf` |
| writes rows, or adds or drops a plain index | its name, columns or constraints | `Table.isDefinedAs` |

The first two list what they leave out, so a new field conflicts unless somebody decides otherwise. Schemas, sequences and functions are compared whole.
`Catalog.commit` then checks `ReferentialIntegrity`, whatever made the change. The gateway runs a lone statement again, so only blocks see the new conflicts.

## Options that lost

- **A stored counter as the definition's version.** The definition is an immutable value, so it is its own version. A counter would need a new format, and every place that builds a table would have to raise it, which is another list kept by hand.
  A counter also notices a change that was undone again, but nothing is lost by writing over that.
- **Plain indexes as part of the table's definition.** PostgreSQL lets two blocks each build an index on one table, and a test promised the same. They stay objects of their own, with their own oids, and `TableEdit.withOwnIndexes` stays.
- **Grants as part of what dependents rely on.** A long `CREATE MATERIALIZED VIEW` would fail beside any `GRANT` on its source, for no gain.
- **Checking every column id that a view or policy has.** A `ViewSource` lists all columns that its table had, used or not, and an unused one may be dropped.
  The statement decides that from the text, and the second row of the table makes sure that it decided on current definitions.

## A wrong guess

I expected to delete the narrow test for rows too. But appends must pass a `GRANT` or a comment, and it was even too wide: renaming a unique index made them fail. It now ignores the names of keys.
