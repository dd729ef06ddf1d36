# The columns of policies

## The problem

A policy bound other tables by oid, as a view does, but held the names of its own table's columns. Each rename rewrote its text.
The parser cannot tell an outer column from an inner one of the same name, so a policy with a subquery refused renames and drops that did not concern it.
Two renames in one step corrupted the text. And cursors and old transactions compare policies by their texts, which were equal for different columns.

## What is built

The analyzer records which table each name resolves to (`ColumnMentions`). `PolicyColumns` stores the table's own as ids, much as a default stores its sequences, and writes today's names wherever the text is planned or shown.
A reference keeps its qualifier, or its lack of one.

A backup needs that text, so a new name must not be captured by an inner column or alias. One check covers all such cases: the text under the new names must bind to the same ids. Otherwise the change is refused with 0A000. PostgreSQL would allow it.

Policies of release 0.3 need no migration. Their names are right until the table is first altered, and that statement binds them.

## Options that lost

- **Keep the text of its day, with a `ViewSource` for the own table.** The review of 7e613a31 proposed this. All policies of a table are planned as one condition over one scan, and each would have other names for it. Renaming by a subquery would make that condition a correlated join.
- **Find the outer names by trial,** validating the text once for each name. It needs no change of the analyzer, but is quadratic, and depends on which error comes first.
- **Qualify every reference.** A policy that reads its own table in a subquery would then capture them.
