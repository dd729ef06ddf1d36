# A last replica that was suspect for a moment got no sandbox

**Shown by** pausing a tile's last replica until it showed as down, just as the second worker died under a task. It resumed, and ran that task in its own process. Found by an independent test of [the sandbox](last-replica-is-not-asked.md).

**Cause.** `CrashLimit` took a tile to be in danger only if exactly one replica was usable.

**Fix.** Also if none is.

**Test.** `DispatchTest.evenIfThatIsSuspectJustThen`.

**Cost.** If two workers died under a task and the third is gone too, its 58000 comes after the wait of 30 s.

**Attacked** by an independent test, at e78dc49d. The last replica was resumed 0.3, 2 and 20 s after the second worker died, and each time gave the right answer from a sandbox; when it was killed instead, 58000 named the tile after 31 s.
