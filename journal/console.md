# The console

**The problem.** A page with a map and an editor, behind the README's two commands, on a gateway whose
time belongs to joins.

**The libraries.** MapLibre's WebJar could not be resolved, as `org.webjars.npm` or as `org.mvnpm`, so the
first console was built on the WebJars of OpenLayers 10.7 and CodeMirror 5 (it is in a311e42). The plan
was MapLibre, which npm has:

| option | against it |
|---|---|
| stay with OpenLayers | it departs from that |
| commit a bundle | 2 MB of someone else's generated code |
| npm from a Maven plugin | every `mvn` run pays for it, and needs one more plugin |
| **npm from the launcher** | plain `mvn` builds a jar without the console |

`src/main/page/build` took 4 s with npm's cache warm, and does nothing while its inputs are unchanged. Only
the libraries are bundled; the page's own modules are served as they are written. CodeMirror 6 adds a
`<style>` element, which the content security policy forbids, but in a shadow root it uses constructed
sheets, so the policy stayed as it was. The two map libraries were not timed against each other.

**At ten million points** (Atlas at 0.0025, four workers, a shared machine at load 50 to 70, software
WebGL), all sightings appeared as density in 3.7 and 4.2 s, a close view in 1.7 s, and the 149,000 parcels
in 0.6 and 1.3 s. The screenshots showed what no test had. A ramp fixed by the table's size drew
everything in one colour, so it is now stretched over the cells in view. The outermost tiles have no end,
and MapLibre wrapped them around the world and over all the others, so they are cut to it.

**Progress.** Counting finished tasks would say 0% until nearly the end, since each worker gets one task.
A long task already reported its CPU time every 250 ms, and now adds how far its scans are. A join of 6.7 s
showed 21% at 2.1 s, 53% at 3.7 s and 82% at 5.1 s.

**The server** is the JDK's, on virtual threads; nothing else was tried. On a shared machine it
started in 31 to 41 ms in a JVM that had logging and sockets loaded, as a gateway has (129 to 163 ms in a
cold one). Unbrowsed, it is two threads, which used 84 ms of CPU in eight minutes. Twelve clients ran
joins, downloads, tiles and the list of tiles for 25 s while one of four workers was killed: none of the
1,229 requests failed, and each join and download equalled the first.

**The cluster's state** is read from the system tables directly. Through SQL, five queries every 1.5 s
would push all of `system.queries`' 1,000 rows out in five minutes.

**Examples** are made from the tables' kinds and sizes, so they work on anybody's data. The natural
"count per reserve" groups by the polygon itself, and took 14 s on the demo, where the polygons have
thousands of vertices. Counting by id and joining the shapes afterwards took 0.3 s (one run each, on a
shared machine), so the example is written that way.

**What failed.** The editor at first took no typing, because a key handler returned `false`. Screenshots
looked fine; the browser test, which presses real keys, found it. Density was first sent as points and drawn as squares of four pixels. Between
whole zoom levels that showed as a grid of gaps; the cells are polygons now.
