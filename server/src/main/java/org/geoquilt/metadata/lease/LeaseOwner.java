package org.geoquilt.metadata.lease;

/** One process of a gateway, whose loads' leases last until it is known to be gone. */
public record LeaseOwner(String gateway, long incarnation) {}
