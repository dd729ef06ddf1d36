package org.geoquilt.catalog;

import java.time.Instant;

/**
 * A version of all tables that is kept until it is released.
 *
 * @param createdAt when it was given its name
 */
public record NamedSnapshot(String name, long version, Instant createdAt) {}
