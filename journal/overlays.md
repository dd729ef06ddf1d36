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
A window that reaches beyond the worker is clipped at the giant's home. Fragments have no Z, so the home is also asked, once, whether the giant has.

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

**Not covered.** Giant lines, and shapes with Z or M, are still overlaid whole. So is the giant with the smaller box, when two meet.
