package org.geoquilt.metadata.member;

import java.util.Optional;

/**
 * A node that has joined the cluster. It is remembered while it is down.
 *
 * @param address where it serves calls, as {@code host:port}
 * @param host a label that nodes share if they may fail together
 * @param incarnation differs after every start, since the disk may have been changed meanwhile
 * @param revision of this record in the catalog
 * @param sickness why it is not up although its process runs; it then serves what it can
 */
public record Member(
    String name,
    Role role,
    String address,
    String host,
    long incarnation,
    boolean up,
    boolean draining,
    int revision,
    Optional<String> sickness) {
  public enum Role {
    WORKER,
    GATEWAY,
    COORDINATOR
  }

  /** Whether its process runs, so that it is worth asking. */
  public boolean isAlive() {
    return up || sickness.isPresent();
  }

  /** For one who cannot reach it, whatever the catalog says. */
  public Member asDown() {
    return new Member(
        name, role, address, host, incarnation, false, draining, revision, Optional.empty());
  }

  /** For one who has found it unfit, whatever it says of itself. */
  public Member asSick(String reason) {
    return new Member(
        name, role, address, host, incarnation, false, draining, revision, Optional.of(reason));
  }

  /** As {@code system.workers} shows it. */
  public String state() {
    return !up ? "down" : draining ? "draining" : "up";
  }
}
