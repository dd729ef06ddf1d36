# A joint cutover trusted a worker that had restarted

**Found by** reading `TileMover` after seed 128 of the simulation had failed.

**Cause.** While a tile is shared between its old and new replicas, a load reaches all but one of them. So the cutover proves only the changes from before the sharing.
A new replica that synced a later load, lost its disk and restarted before the last reports would fetch the earlier changes, and count as whole.

**Fix.** The cutover counts only workers whose incarnation is the one that reported before the sharing.

**Test.** `JointCutoverTest` restarts the new replica with an empty disk while its tile is shared. Without the check of incarnations, the tile cut over to one whole replica.

**The referee was changed too.** Seed 128 failed when a tile on w0, w3 and w2 was *shared* with w4, just after w0 had lost its disk. That step gives up no copy, and no controller can
rule such a loss out. The step that drops the old replicas was not checked at all, because the new ones are a subset of the shared ones. The referee now takes a shared tile
to belong to its old replicas, and demands two copies when they are dropped.
