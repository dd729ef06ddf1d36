# `load --writers` could not pass a first gateway that was cut off

**Shown by** `many-writers-stick-to-a-cut-off-gateway`: exit code 1 at each run, beside two sound gateways.

**Found by** the review of 2ac506ec.

**Cause** The first look at the table, and the reservation, always went to the first gateway.

**Fix** Both go through `GatewayFailover`, which now stays with the gateway that worked.

**Test** `ManyWritersTest.aGatewayThatIsCutOffIsPassedOverOnce`.

**Cost** With no gateway at all, the command tries eight times, for about half a minute, before it fails.
