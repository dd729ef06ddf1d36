# Checkpoints are woven in

**Problem.** Some twenty checkpoints stood where somebody had found a slow function. Any other kept its core for minutes after its timeout:
`strpos` and `replace` on long texts, `ST_Snap`, `ST_OffsetCurve`.

| option | |
|---|---|
| a check in each function | what 0.1 did. JTS has few hooks, and the list is never complete |
| a watchdog that takes the core back | built, as the fallback (`TaskScheduler.inspect`). Java cannot stop a thread, so the work and its memory go on |
| **polls woven into loops at build time** | `runtime.weave`, on the JDK's class-file API. It covers code that nobody has read |

A poll reads one flag, which a watchdog raises when some computation has been away from its checkpoint for 20 to 40 ms. Innermost loops of plain arithmetic
are left alone, so that the compiler still unrolls them. The JDK cannot be woven, so its searches of text, which are quadratic, have stand-ins. JTS catches
`RuntimeException` to try a rougher algorithm, so its handlers are woven too, to let a stop through.

**Where a poll may act.** Not under a monitor, in a class initialiser or in a `close`. That keeps shared structures whole without anybody having to think of it.

**A wrong guess.** The first version asked the JVM which monitors the thread held. That stops all threads. With 40 sorts at one gateway, a thread dump showed a fifth of
their threads in that call, and another user's join waited up to 2.9 and 4.0 s in two runs. Now `Monitors` reads it from the class files of the frames on the stack, and the worst wait was 0.5 s.
That run also had the changes to forced collections in [fairness](fairness.md#memory).

**Checked** with 34 statements that were written to be slow in the parser, Calcite, the planner, operators, numerics, text and JTS, under a timeout of 0.7 s.
Of those, 20 ran into it, and all had ended after 1.0 s, connecting included. The others were answered or refused sooner. What the polls cost the mix was not measured by itself.
