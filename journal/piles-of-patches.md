# Piles of patches

**The problem.** A review of release 0.2 named places where one fix had been laid on another. Each was either replaced by a simpler rule, or kept for the reason below.
The figures are `wc -l` of the named classes at cab2c210 and at release 0.3. Code that replaced a pile elsewhere is not counted: all main code grew from 149,886 to about 209,400 lines.

| pile | 0.2 | 0.3 | what went, and why the rest stays |
|---|--:|--:|---|
| Guessing whether a labelled load is a retry: 16 classes | 2,290 | 179 | [A used label is refused](load-labels.md). `TransactionLabel` and `LoadRequest` remain |
| Guessing what a client meant: `BlockFailure`, `RefusedSystem`, `CopiedTables` | 278 | 114 | [A failed block has one rule](commit-of-a-failed-block.md). `CopiedTables` keeps a copy that replaces its original from losing a concurrent load |
| Mending values and sectors: seven classes | 1,029 | 536 | Sectors and their checksums went. What is left combines sound blocks, which saves rows when every replica is damaged |
| Distrust of ZooKeeper's disks: `QuorumRejoin`, `HistoryRule`, `CopyPins` | 786 | 801 | They prevent losses that fault tests really met |
| Limits on the catalog: `CatalogSpace`, `DefinitionQuota`, `EarlyChunks`, `BoundedDatabase` | 395 | 457 | They were expected to shrink, and grew. The catalog still lies in memory, and holds more kinds of definition |
| Memory: `HeapGuard`, `MemoryBudget`, `SessionMemory`, `UserShare`, `SortSpace` | 793 | 812 | The accounts were not merged. That would change when each kind of query is refused |
| `set_config` row by row: three classes | 506 | 477 | Refusing more forms would break programs, and users would gain nothing |
| SRIDs in joins: six classes | 625 | 627 | They were left alone, since they guard against wrong answers |
| Written by hand: `VectorTile`, `PlainHttpServer`, `GzipMembers`, `AsyncLog` | 601 | 441 | The console's tiles rest on `ST_AsMVT`. Each of the others says what it does that the library does not |
| Only for old programs: `StoredEffects`, `EarlierShares`, `RetryCheck`, also counted in the first row | 534 | 0 | The plain `COPY` into a materialised view, which only an old `restore` sent, went too. Readers of old data stay |

**Two cache libraries stay.** Three of Guava's eight caches moved to Caffeine. `core` does not depend on Caffeine, and the other four should keep their newest entry, such as a failed login or a plan that tasks wait for.
Guava evicts the oldest entry, whereas Caffeine may decline a new one.

**Other jobs that are done in several ways** were not unified: three schedulers for three resources, two HTTP servers, and 18 classes that each undo their own part of a savepoint.

**Dead and repeated code.** A search for names that occur once in the main code found three unused methods and the stamp behind one of them, which are deleted.
A search for eight equal lines found mostly primitive twins such as `LongVector` and `DoubleVector`, records that copy themselves, and the set-up of tests. They were left.
