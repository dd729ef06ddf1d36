# `status` overlooked lost tiles

**Mended.** An independent test of operations found it. All workers came back with empty disks, and queries got 58000. `status --dir` exited with 0, and said that no single loss would cost data.

**Cause.** It read only the catalog, and counted a replica if its worker was up.

**Fix.** Both forms of `status` now take `healthy_replicas` from a gateway. A tile without one makes the command fail. Where some replicas are behind, it names every worker that may hold the others, since only their number is known.
If no gateway answers within 15 s, it says so.

**Test.** `TileHealthTest` and `SingleLossesTest.testReplicaThatIsBehindDoesNotCount`. They test new code, so only `faults/cases/status-overlooks-lost-tiles` was seen to fail without the fix.

**Cost.** `status --dir` makes one connection to a gateway, which asks every worker.
