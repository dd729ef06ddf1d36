package org.geoquilt.operator.memory;

/** What all the queries of one user may hold together on one node, in bytes. */
public record Quota(long memoryBytes, long temporaryBytes) {
  public static final Quota UNLIMITED = new Quota(Long.MAX_VALUE, Long.MAX_VALUE);
}
