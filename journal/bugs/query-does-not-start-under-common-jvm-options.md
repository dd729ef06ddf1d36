# Commands and nodes did not start under ordinary options for Java

**Found by** an independent test of the clients. That nodes had the same fault came out when its test was widened.

**How it showed.** With `-XX:+UseZGC` in `JDK_JAVA_OPTIONS`, as our own page on scale advises, `geoquilt query` ended with "Multiple garbage collectors selected". With `-Xshare:off`, `load` ended once its cache existed. The complaint went to standard output, in place of the rows.
`up` started no node under either option, or under an `-Xmx` below our `-Xms`.

**Cause.** The launcher and `JvmSize` added a collector, a starting heap and a cache whatever the environment said.

**Fix.** Options that only tune give way to the environment's. If one of Java's three variables is set, a JVM that only prints its version is tried first, and those of our options that it refuses are left out (`tune` in the launcher, and `JvmTrial`).
A list of the pairs that conflict would have been quicker, but misses files of options and whatever a later JDK refuses. The JVM's own warnings now go to standard error.

**A wrong guess.** We thought that `-Xlog:all=off:stdout` also silences `-verbose:gc`. It does not, and a node then took a line of that log for its main class. The launcher now keeps only the lines that are options.

**Cost.** One or two more JVMs of about 50 ms for each command, and only if such a variable is set.

**Test.** `faults/cases/starts-with-any-cache-and-options`, in CI. On release 0.5 both of its scenes with options failed.
