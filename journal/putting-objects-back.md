# Putting objects back

## The problem

`system.restore_table` was a second `CREATE TABLE`. It kept the columns, threw away each default that named an owned sequence, and made new sequences for the serial columns.
Into a table with the same types it copied only rows. Six separate finds were things that it forgot: positions, options, names and grants of sequences, defaults, policies that call a function, and every `ALTER` that keeps the types.

## The design

History already has each object as it was stored. So the call now stores that object again, under its oid, and `RestoredDependencies` does the same for the sequences and functions that it needs. Defaults and policies name those by oid, and need no change.
The counters of sequences stay for as long as a revision names them.

| question | choice | what lost |
|---|---|---|
| Where does a sequence stand? | At the furthest of its positions then, at its end, and in a sequence that it replaces | Its last position gives numbers again after `TRUNCATE ... RESTART IDENTITY`. The greatest stored value does so after a `DELETE`, and is unknown for `'P-' \|\| nextval(...)` |
| A sequence now belongs to another table | The restored table gets a duplicate | Taking it back would break that table |
| A shared sequence or a function was dropped | It comes back if the caller owns it and its name is free. Otherwise the default or the policies are left out, with a warning | Using a namesake would run another role's code in a policy |
| Truncate or replace? | Truncate if every row that a feed may append meanwhile fits the old definition | Always replacing would conflict with every running feed |
| Are old rows checked again? | Keys and `NOT NULL` are. Checks and formulas are not, as in a restore from a backup | A check of the clock made a table impossible to bring back |

My first test expected that undoing a restore would set a sequence back as well. It must not, since the numbers were given out in between.

## What is still separate

`restore`, with or without `--table` and `--snapshot`, runs one code path, but that replays SQL and does not store objects. Backups of three formats are SQL already, and oids mean nothing in another cluster.
`RestoredRights` removes the differences in rights between that SQL and the original.
