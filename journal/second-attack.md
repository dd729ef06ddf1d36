# A second attack

**Problem.** The fixes of rights, hangs and full heaps had mostly been read, not tried. So somebody who had written none of them attacked a cluster for about an hour, mending as they went.
A coordinator, a gateway and two workers each had a cgroup of 1 GiB and sized themselves by it; the gateway's heap was 512 MiB. They shared three cores of a machine at a load of 90 to 160 on 32.
Another user repeated a small join beside the attempts on memory and the floods, and the gateway's live heap was read after a full collection. Each figure is one run.

| as | tried | came of it |
|---|---|---|
| a stranger | 660 connections of garbage and oversized frames, at 11 ports | nothing |
| | floods of startup packets with hyphens, escapes, accents, sigmas and SCRAM messages | sigmas [froze the gateway](bugs/quadratic-calls-of-the-jdk.md); the join's worst wait fell from 4.9 s to 0.3 s |
| | 6,000 guesses at the console | they [all waited](bugs/console-keeps-what-it-should-drop.md) |
| no role | 40 statements that write, restore or read secrets, and 9 requests to the console | refused, or without any effect |
| | savepoints, portals, parameters, settings, errors and uncommitted defaults, by the thousand | [most were in no budget](bugs/session-state-in-no-budget.md) |
| | 40 huge statements under a timeout of 1 s | [failed texts](bugs/failed-text-is-searched-for-hours.md) and [colliding names](bugs/quadratic-calls-of-the-jdk.md) outlived it |
| a reader | the same 40 statements, and 13 ways to lift a ceiling or set another's default | refused, or without any effect |
| | 21 queries with effects, in the administrator's console plan, `EXPLAIN`, Describe and Bind | none acted, but [`DECLARE` over a recursion](bugs/console-plan-acts-as-its-viewer.md) did |
| | 357 casts and functions of 300,000 odd letters, and 36 statements of great depth or width | each ended or obeyed its timeout; no stack overflowed |
| | descriptions, warnings, long numbers and idle cursors | [in no budget](bugs/session-state-in-no-budget.md) |
| | texts held on workers of 256 MiB: large, small and through nested subqueries | [mended](bugs/held-values-overflow-workers.md); the worst waits are now 0.9, 0.8 and 0.5 s |
| a loader | uncommitted views, comments, tables and rows; 100 open `COPY`s; huge definitions | rows and `COPY` were bounded, [definitions were not](bugs/session-state-in-no-budget.md) |
| an administrator | 46 statements about rights | [two did nothing, silently](bugs/revoke-leaves-the-rights.md); `OWNER TO` is accepted, since nothing has an owner |

A gateway and a worker from whose jars a class had been taken each stopped at its first use, and logged why.

After the fixes an array parameter of a million numbers, a line of 500,000 vertices, 3,000 savepoints, 300 tables in one transaction and 100 open cursors still worked on that gateway.

**Not tried:** TLS, several gateways, several hostile users at once, and crafted input files.

**What remains.** Each user may keep a quarter of a gateway's heap, so four together can fill it. What an idle cursor's functions hold is an estimate, the largest single step, which nested subqueries can exceed;
the heap's guard is beneath it. Planning `TABLE t` of 1,500 columns took about 2 s, but can be cancelled.
