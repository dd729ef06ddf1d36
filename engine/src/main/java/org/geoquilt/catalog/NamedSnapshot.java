package org.geoquilt.catalog;

import java.time.Instant;

/**
 * A version of all tables that is kept until it is released.
 *
 * @param createdAt when it was given its name
 * @param mayLackRelations whether history had given up definitions that its version may have had
 */
public record NamedSnapshot(
    String name, long version, Instant createdAt, boolean mayLackRelations) {
  /** Makes a snapshot of a version that has all its definitions. */
  public NamedSnapshot(String name, long version, Instant createdAt) {
    this(name, version, createdAt, false);
  }
}
