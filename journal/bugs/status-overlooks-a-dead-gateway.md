# status overlooked dead gateways

**Shown by** the case `status-overlooks-a-dead-gateway`: by the PG variables, it exited with 0 beside two of them.

**Found by** an independent test of operations.

**Cause.** It asked only the system tables, which list no gateways.

**Fix.** It logs in at each gateway that the variables name. `settle` waits if only one of several answers, since that one cannot be spared.

**Test.** `TileHealthTest.testLastGatewayCannotBeSpared` failed without the fix.

**Cost.** None.
