# cancel-through-another-gateway-is-dropped

**Symptom.** Behind a load balancer, a cancel request mostly did nothing.

**Cause.** It comes on a new connection, and a gateway knew only the keys of its own sessions.

**Fix.** A gateway that does not know the key asks all the others, and closes the connection once they have answered. The key could instead name its gateway, but that would take bits from the secret or from the session's number, and gateways have no numbers.

**Cost.** A wrong key costs one small call to each gateway. A silent gateway keeps the request's connection open for two seconds, but does not delay the cancel.

**Test.** `SharedNamesTest.testCancelWorksThroughAnotherGateway`.
