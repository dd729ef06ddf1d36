# ST_ClipByBox2D halved a track that goes out and back

**Shown by** `clip-drops-a-retraced-stretch`.

**Found by** the review of 2ac506ec.

**Cause.** Lines were clipped by an overlay, which merges what coincides.

**Fix.** `LineClip` clips edge by edge.

**Test.** `OddShapesTest`, and the sweep, which no longer excuses it.

**Cost.** None.

**Attacked.** Somebody else clipped repeated members, closed lines and collections, and split, subdivided and offset a retraced line. All were PostGIS's.
