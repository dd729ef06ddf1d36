package org.geoquilt.storage.layer;

/**
 * A layer that is to be written anew.
 *
 * @param isFirst whether no older layer counts, so that each of its tombstones names a row of its
 *     own or none
 */
public record Rewrite(long storage, Layer layer, boolean isFirst) {}
