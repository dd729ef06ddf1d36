# Gateways that are half alive

A gateway that was cut off from the catalog said 200 on `/ready` for 6.7 s, and one without workers said so for ever. `GatewayReadiness` now probes both, and `IsolationDetector` has the verdicts.
