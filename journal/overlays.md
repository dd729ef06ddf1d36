# Overlays with giants

**Problem.** `parcel_share_protected` clips 149,000 parcels by 750 reserves. Release 0.1 gave OverlayNG the whole giant for
each of 21,594 pairs, and every worker first fetched the whole from its home: 16 MB for the coast at scale 1.

| option | why not, or why |
|---|---|
| Keep the whole, with an index that skips runs of far vertices | Quick to write, but each worker still fetches the whole. Not built. |
| An overlay of our own on the edges nearby (Weiler and Atherton), or an area as a sum over crossings (Franklin) | Both need general position. Real borders are shared, and `ST_Area(...) > 0` needs an exact zero for shapes that only touch, so the full overlay must be fast as well. Not built. |
| Cut the giant at the small shape's box | The new vertices shift edges by a last bit, which makes slivers along shared borders. |
| **Cut it at a frame that holds every edge which touches that box** (`WindowClip`) | No edge that matters changes, so OverlayNG gives the same bits. |

The stand-in is made from the fragments that the worker holds. JTS's polygonizer joins the cut edges and the frame into faces, and the
fragments' parity says which are inside. It is used only if it is valid and every edge bounds exactly one face; otherwise the whole is.
A window that reaches beyond the worker [pulls the fragments there](#windows-on-a-border). Fragments have no Z, so the home is asked, once, whether the giant has.

The stand-in is normalised, and is also used for giants that are constants or were broadcast. So a result's bytes do not depend on where it was made.

For shapes of any size, a polygon that lies well inside the other is returned as OverlayNG would write it. It is checked for validity first,
since PostGIS fails on a bow tie.

| scale 0.0025, 8 workers, a shared machine | workers' CPU |
|---|--:|
| release 0.1, first run | 70.7 s |
| now, first run | 7.7 s |
| now, warm | 2.1 to 3.1 s |

The answers are equal. In 24,000 random overlays, half of them on a lattice where rings touch and edges coincide, each result had the
same vertices as OverlayNG's on the whole. What is left is about 90 µs for each pair that crosses: 42% of the profile is OverlayNG,
and 31% the stand-in. A sum over crossings could save much of both, for areas alone.

Since release 0.5, shapes in general position take a [tracing of their crossings](crossings.md), and the stand-in serves only the others.

**Not covered.** Giant lines, and shapes with Z or M, are still overlaid whole. So is the giant with the smaller box, when two meet.

## Windows on a border

On 400 machines `parcel_share_protected` took over 90 s, though an ordinary worker was done after 2 to 10 s. The stragglers were not profiled, so the cause comes from reading the code.
Each parcel on a border between workers was clipped at the giant's home, in a task of its own, which walked all the giant's vertices. After 256 of those, the worker fetched the whole giant from there too.
So the home's work grew with the giant's vertices times the number of workers under it.

| option | |
|---|---|
| Let the home clip from its cached index | Not built. It would still get 256 calls from each worker, and send 16 MB to each |
| **Pull the fragments around the window from those who hold its keys** (`GiantFragments`) | Built. Each pull reaches twice as far as the last, up to 64 windows, so a border takes a few calls. The home is asked only for the SRID and the dimensions |

`GiantOverlaysTest` counts the tasks. The query has not been timed with a coast of a million vertices on a small cluster.
In `ScalingLawTest` its traffic through the busiest node still grew from 5.1 MB on 8 workers to 9.7 MB on 32, so something still travels whole. Answers to remote probes are the suspect.
