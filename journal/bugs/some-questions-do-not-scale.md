# Some questions need more at one node in a larger cluster (open)

**Shown by** `ScalingLawTest`, which was switched off unless asked for. It has no case. In two runs, 19 and 28 of its 78 questions broke the law from 8 workers to 32.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** Several, listed in [exchanges.md](../exchanges.md#what-still-grew-in-release-03). None gives a wrong answer.

**Fix.** None: each needs a new way to spread an operator.

**Test.** `ScalingLawTest` now runs with the slow tests, as the expected failure `some-questions-do-not-scale`. A question that gets an error fails it.
Marking only the breakers was tried, and would fail by chance: on a busy machine one question was at 0.23 of its bound in the first run and at 6.3 times it in the second, and another went from 1.95 to 0.49.
Each question now has its own expectation. Those that stayed under 0.7 of the bound on five layouts must obey the law. The others may need about 1.4 times their greatest share, and two must still break it.
The counters no longer [depend on chance](../scaling-law.md).

**Cost.** The test took 8 and 10 minutes on that machine.
