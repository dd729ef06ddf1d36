# A revoked role lingered at other gateways

**Found by** independent tests of rights, of outside services, and of requests under faults.

**How it showed.** For up to half a second after a `REVOKE` of a role, an older transaction at another gateway read on, and a former administrator read the audit. This also covers `revoked-group-lingers-at-other-gateways` and `revoked-administrator-reads-the-audit`.

**Cause.** Only a pin refreshed the gateway's copy of the users, and these statements made none.

**Fix.** They now catch up first. See [a statement's snapshot and its rights](../rights-of-one-moment.md).

**Test.** `OldSnapshotRightsTest.aRevokedRoleGovernsTheNextStatementAtAnotherGateway` got no error for any of its three queries without the fix.

**Cost.** One more read of the catalog for the statement. It was not timed.
