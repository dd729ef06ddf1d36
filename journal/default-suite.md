# The default test suite on two cores

**The problem.** `./geoquilt test` is one of the README's two commands, and should pass from a fresh clone on two cores within 8 minutes. Hundreds of tests had been added on large machines.
A first try was stopped after 9 minutes, when it had finished only `core` and `engine`. By the classes' times elsewhere, the whole would have taken over half an hour.

All times below are single runs on two cores of a machine whose other cores were busy.

| step | what it gave |
|---|---|
| Fewer seeds in the random tests, and 13 long methods tagged `slow` | The tests of `core` fell from 87 s to 38 s, and those of `engine` from about 370 s to 72 s. `PointClassesTest` alone had taken 122 s. These runs also had the next two steps |
| Three test JVMs instead of one | A cluster's start and stop take 1.6 s in each of about 100 classes, and are mostly waits. Two JVMs kept the cores 69% busy |
| Only the quick compiler (C1), and no warm-up in workers | A JVM compiles for 12 s in five minutes. This was not timed against the optimizing compiler in the module `tests` |
| All of those, with about 40 more methods tagged | 13 min 2 s, and 1,258 s of CPU |
| Formatting and Error Prone only with `--all` | The build fell from about 210 s to 45 s |
| That, with 26 classes of corner cases and 9 more methods tagged | 6 min 40 s, and 657 s of CPU |
| Six more classes and eight methods tagged, on a later commit, at a load of 120 on 32 cores | 7 min 47 s, and 733 s of CPU. Four more classes were tagged after that |

**A wrong guess.** C1 was expected to be cheaper everywhere. Tests that compute are two to five times slower with it: `ExactAnswersTest` took 46 s against 10 s, and `PlacementTest` 42 s against 12 s.
It was kept because such tests are now short, and three optimizing compilers would compete for two cores.

**What is given up.** The default suite tries fewer random cases, and leaves out tests of real processes. It still has tests of each feature, all the SQL transcripts and one seed of random SQL on nine workers.
CI loses nothing: `--all` and a test that is run by name have their full size, the usual compiler and the warm-up. No test was deleted.

Error Prone could have stayed in place of 165 s of tests. Tests tell a newcomer more about a fresh clone than a lint does, and plain `mvn` and CI still run it.
