package org.geoquilt.catalog;

/**
 * A table's identity as its users see it. ALTER TABLE puts a copy with another id in a table's
 * place, and that is still the same table; one that is dropped and created again is not.
 *
 * @param first the id of the earliest table that it is known to go back to
 * @param complete false if a release that kept no ancestry made that one, so it may be a copy too
 * @param replacedAfter the version after which a labelled load last dropped it and filled another
 *     of its name, which counts as the same; 0 if none has
 */
public record Ancestry(long first, boolean complete, long replacedAfter) {
  public Ancestry replacingAfter(long version) {
    return new Ancestry(first, complete, version);
  }
}
