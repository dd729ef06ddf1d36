# Sequences as relations

## The problem

A serial column was a counter of its table. Seven classes of 702 lines made that look like a sequence, and matched `setval` and `nextval` by regular expressions.
Thirteen files in [bugs](bugs) are about them, and each mend added a case: a counter for an altered copy, one for a widened copy, a list of the last 1,000 numbers of dropped tables.
Two known issues stayed, and QGIS could not add a feature to a table with a serial column outside its key. Beside PostgreSQL, `CREATE SEQUENCE` succeeded twice,
`SELECT nextval('s')` was refused for a sequence without a column, and so were two serial columns.

## The model

A sequence is a relation with an oid. A serial column is a default and an owned sequence. A default keeps `$1` and an oid in place of a sequence's name, so a rename changes no table.
Rewriting the text at each rename lost, because it makes the rename conflict with every load into those tables.

The state is outside transactions, in one catalog entry that a compare-and-set changes. `RESTART` must roll back, as in PostgreSQL, which gives the sequence a new file.
Here it gives the position a new id (`Sequence.Origin`).

## Where `nextval` runs

| option | verdict |
|---|---|
| Tasks ask the catalog | A retried or hedged task draws again, 400 workers contend for one entry, and `currval` is lost. Not built. |
| Each session or task keeps a block | Gaps, which the guarantees exclude for the workers' writes. Not built. |
| Draw ahead, and give the rest back when the statement ends | The high-water mark below cannot go back, since another commit may have relied on it. Not built. |
| Only the gateway calls it, and draws exactly what a batch needs | Chosen. |

By itself the choice would send every large insert through the gateway. So `DeferredDraws` takes a call that fills a whole column out of the plan. Tasks count from 0,
and the gateway draws once when it has their receipts. That was the old way for one serial column. It now serves any number of them, any increment,
and explicit calls in `INSERT`, `UPDATE` and `CREATE TABLE AS`. An attempt that loses a spool keeps its numbers for the next, where it used to leave a gap.
The sketches of such a column see each task's own count if the column is not serial, so the optimiser underestimates its distinct values.

Batches broke PostgreSQL's order in four ways, each of which the transcript `sequences.sql` has:

- Two calls in a select list take turns by row. Such a projection runs row by row, after one draw for the batch.
- PostgreSQL calls them after `ORDER BY`, which is how people number rows.
- Rows that `OFFSET` skips draw numbers.
- A call whose result nothing reads is still made.

## Keys

Serial keys were never searched for duplicates, because a counter never went back and was always past the stored values. `setval`, `RESTART` and `CYCLE` end that.
Checking always would cost every serial insert a scan. So the entry also has a high-water mark, the greatest number ever drawn or stored, and only numbers at or below it are checked.
A restarted sequence shares the mark with its earlier positions. My first design copied it, which is wrong: a session that still draws from the old position
and one that draws from the new would both take one number for new.

The price is that inserts after `TRUNCATE ... RESTART IDENTITY` are checked until they pass the old mark.

## Given values

In PostgreSQL a value that the client gives does not move the sequence. The manual of the last release promises that it does, and loads that bring their ids rely on it,
so dropping it would turn working programs into 23505, or into silent duplicates where there is no key. It stays for the sequences that could exist then, which count up by 1.
With the mark it is one rule: a stored value above the mark moves the sequence. `UPDATE` and the copy of `ALTER TABLE` thus need no case of their own.
That rule later [proved too narrow](bugs/own-ids-do-not-move-the-sequence.md), and a restart needed [a check at the commit](bugs/restarted-sequence-has-two-counters.md).

`setval` to a lower number used to be ignored with a notice. It now does what it says.

## Upgrade

The old entry held one number, which reads as both the mark and the position. So the upgrade makes a sequence that points at it, and neither reads nor writes a counter.
The kept numbers of dropped tables become sequences without an owner.

One old bug needed a rule of its own. After `ALTER ... TYPE bigint`, a `setval` beyond the old type and a rollback, the column had no numbers left.
Such a `setval` is now a `RESTART`, which the rollback undoes, as it does in PostgreSQL.
