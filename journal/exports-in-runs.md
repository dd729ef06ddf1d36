# An export's runs are sized by the rows that they give

**Problem.** `COPY TO` sorts into the order of loading, and so sends nothing until all rows exist. A result was [cut into runs](exports-by-ranges.md) only if the estimator knew that it was large, and that takes a join to be as large as its larger side.
A join by distance wrote 22 GB of shuffle files in 20 s, and sent no row. The files of finished runs also stayed until the query ended.

| option | verdict |
|---|---|
| A better estimate | No estimate foresees a crowd. Below, 128 sightings had over a million pairs |
| Always begin with a small run, and extrapolate | Every export would pay for counting the ids and for a second scan, and a later crowd would still be unbounded. Not built |
| Count each run's rows first | It does the join twice. Not built |
| **Try it, with a budget for each task** | Chosen. An export of the expected size pays nothing, and the bound holds whatever the data |

A sort gives no row before it has all, so an attempt can be given up unseen. `RowBudget` fails a task that makes more than twice the expected rows, within 1 million and 8 million, or as many as a worker stores if that is more.
`OrderRuns` then counts the ids and starts with 1,024 rows of the first table. It divides by eight after each excess, and otherwise aims at eight times the last run's rows, up to a quarter of the workers' budgets.

Each run is a query of its own, so its files go when it ends. `system.queries` lists them all, and shows an attempt that was given up as cancelled. Once a result has had its turn, no later run is refused for overload.
The bounds still follow from ids alone, and do not show in the output. Roles with hidden rows therefore got runs too at first, but [the number of runs counted those rows](bugs/runs-of-an-export-count-hidden-rows.md).

## Measured

Pairs of sightings within 0.01 degrees were copied until a timeout. Each is one run, on a machine with a load of 120 to 145.

| | first row, s | most scratch | rows a second |
|---|--:|--:|--:|
| before, from the earlier entry | none in 20 | 22 GB, and growing | |
| one budget of 8 million for every run; 10 million sightings on six workers | 10.2 | 926 MiB | 1.2 million |
| a budget of twice the run's expected rows; 4 million on three | 5.6 | 462 MiB | 0.8 million |

In the last, the whole attempt took 1.5 s and counting the ids 0.4. Runs of 1,024 and 128 ids exceeded their budgets in 1.6 s, and the first that passed took 1.8.

## A plain `SELECT`

The join of 4.1 million rows was fetched from three workers, at a load of 110 to 130. It is not sorted, and so has no runs.

| | s | CPU of the client | of the gateway |
|---|--:|--:|--:|
| psql, 100,000 rows at a time | 5.0 to 5.9 | 2.3 | 2.5 to 2.7 when warm |
| JDBC, 10,000 at a time, reading every value | 6.4 to 6.9 | 3.4 | 3.0 to 3.2 |
| psycopg without its C module, converting no value | 5.6 | 1.6 | 2.2 |

A client that fetches takes turns with the gateway, so its time is the sum of the two. The gateway's thread needs 0.3 µs a row, of which two fifths are printing. Printing the next fetch ahead would gain up to a quarter.

## What is left

- A run is computed only after the one before it has been read, so the stream pauses between them.
- One row of the first table has no budget. Nor has a result with an `ORDER BY`, a grouping, a `RIGHT` or `FULL` join or a volatile function, or a join's inner exchange, or a statement that reads a table with hidden rows.
- Every run reads the other tables again, and repeats their subqueries.
- An export of the expected size is as fast as it was. Its workers' 10.9 s of CPU for 10.3 million rows are spread thin: 3.3 to join and write the rows twice, 1.4 to sort, 1.5 to print and 2.2 to send.
