# Modules, packages and names

**Problem.** The top-level layers were sound, but one level down a newcomer was lost. `join` was 50 files, 30 of them in one cycle. `expression`
mixed the evaluator with the function library, in a cycle of 60. The optimiser lay in five packages. The benchmarks, the JDBC driver and the
Parquet reader were on every node's class path. And the names were private: Foresight, Touched, Errand, Lobby, Standing.

**First the format.** The catalog's stored form was a hash of Java names, so nothing could be renamed until it had
[a schema](stored-formats.md). A directory of 0.1 is a test fixture, and it opened after every step here.

## How the classes were moved

| option | for | against |
|---|---|---|
| break the cycles first, then move | every step is free of cycles | which edges matter is known only once the packages are |
| move by hand, a package at a time | judgement for each class | weeks of conflicts, with half the code in each vocabulary |
| **one table of old and new names, applied by the compiler's own symbol table; then the cycles** | one commit, no behaviour in it | it makes public whatever is used across the new packages (728 declarations), and guesses where tests belong |

The table was tried against the graph of classes before anything moved, and the whole suite was run once on a throw-away copy. The edges that
were left went into a list for `LayeringTest` to ignore, and each was then removed by a change of design. The list is gone.

## Seven modules, not five

`core`, `engine`, `server`, `client` and `bench` were planned. Two more were needed.

- **`cli`.** `up`, `status` and `demo` need the JDBC driver and the generator, so they cannot lie in `server`. Nodes start from `NodeMain`, on `server`'s class path alone.
- **`tests`.** 114 of the 202 test files need a cluster, a client or two modules that do not know each other. Keeping them beside their
  subjects would have meant a test-only cycle among the modules.

The price is that Maven tests one module after another, so the first five cannot overlap with the long tests.

**What a cycle of files may be.** Those that remain are of their subject's nature: a sealed hierarchy such as `Plan` or `Vector`, or a
recursive grammar or translator. Breaking one would add an interface and explain nothing.

## What it cost

The Atlas mix at 0.0025 on 8 workers and 8 cores, by turns with release 0.1 on a machine that ran nothing else. Each run loads afresh, and times 35 s and
then 25 s more. All ten answers and the sampled ones were right. The candidate also has all the fixes of wrong answers.

| | b587c5f | dc4fa95 |
|---|---|---|
| queries a second, warm | 237, 218, 246, 239 | 243, 219, 239, 238 |
| p99, warm, s | 0.32, 0.35, 0.29, 0.31 | 0.33, 0.37, 0.32, 0.34 |
| workers' CPU a query, warm, ms | 17.9, 19.2, 18.1, 17.8 | 17.4, 18.6, 18.0, 17.6 |
| queries a second, first 35 s | 137, 135, 158, 153 | 135, 115, 147, 139 |
| load, s | 35, 26, 30, 25 | 28, 32, 28, 29 |

Warm throughput is the same. **The first 35 s were slower in all four pairs, by 2 to 15%, and the warm p99 longer by 3 to 10%**; the ranges overlap.
Before the restructuring, at 5654c99, three pairs gave 228, 238 and 153 warm (the last with a busy host) against 248, 261 and 220, and the first 35 s were slower in
each as well. One profile of that code showed about 8% more CPU a query at the gateway, spread over translation and planning. That is the likely cause, and was not mended.

## What went wrong

- `StoredFormatTest` found the packages that it guards through a few classes in them. After the move it would have guarded a fraction of
  them and still passed. It now names the packages.
- The planted bugs were partly `sed` expressions, which nothing checked. They are all patches now, and a test applies each.
- The split left the upgrade fixtures in a later module than one test that reads them. Only the whole suite showed it.
- Merging twins was to remove more lines than it added, and did not: the one cache alone [added 130](derived-data-cache.md).
- Two changes that each compiled did not compile together: one deleted a class that the other had begun to use.

## A newcomer's test

Someone who had not seen the code was asked, from names and folders alone, where a join's strategy is chosen, where a load commits and where a
function is added. All three first guesses were right. They hesitated over `Functions`, which builds expressions and defines no function,
and `JoinStrategySelector`, which is only for spatial joins. Those two and six more that they found misleading were renamed. Their other
objections were to words that are in the [glossary](../docs/glossary.md), such as load, fragment and lineage, and to `GainLoss`, `TableRule` and `DerivedData`; those stay.
