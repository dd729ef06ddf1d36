package org.geoquilt.metadata;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A fingerprint of every statement by which a load writes. It depends on what the client sent and
 * on no table, so it comes out the same for a retry whose statements fail. It is stored, and its
 * hashes must never change.
 *
 * @param creations of the CREATE TABLE statements that come before all others; 0 if there are none.
 *     A retry may leave them out, as a client does that finds its table there
 * @param statements of the others
 * @param tables those that the statements name as what they change
 * @param failures the SQLSTATE of writes that failed and were undone, by their {@link #position}
 */
public record LoadScript(
    long creations, long statements, Set<String> tables, Map<Long, String> failures) {
  static final LoadScript EMPTY = new LoadScript(0, 0, Set.of(), Map.of());

  public LoadScript {
    tables = ImmutableSortedSet.copyOf(tables);
    failures = ImmutableSortedMap.copyOf(failures);
  }

  public LoadScript naming(Collection<String> more) {
    return new LoadScript(
        creations, statements, Sets.union(tables, ImmutableSortedSet.copyOf(more)), failures);
  }

  /** With a statement that only adds rows and reads none, so that its place does not count. */
  public LoadScript plus(List<String> words) {
    return plusLines(words, 1);
  }

  /** The same for COPY, given the sum of the hashes of its lines. */
  public LoadScript plusLines(List<String> words, long sum) {
    return new LoadScript(
        creations, statements + (LoadSignature.hashOf(words) | 1) * sum, tables, failures);
  }

  /** With a statement whose effect depends on those before it. */
  public LoadScript then(List<String> words) {
    return new LoadScript(creations, chain(statements, words), tables, failures);
  }

  /** With a statement that creates an empty table. */
  public LoadScript creating(List<String> words) {
    return statements == 0
        ? new LoadScript(chain(creations, words), 0, tables, failures)
        : then(words);
  }

  public LoadScript failing(Map<Long, String> others) {
    return new LoadScript(creations, statements, tables, others);
  }

  /**
   * Tells its last statement, and what came before it; with any words that it lacks of that one.
   */
  public long position(List<String> words) {
    return chain(statements == 0 ? creations : statements, words);
  }

  private static long chain(long before, List<String> words) {
    return LoadSignature.hashOf(List.of(Long.toString(before))) + LoadSignature.hashOf(words);
  }

  boolean repeats(LoadScript earlier) {
    return statements == earlier.statements && (creations == 0 || creations == earlier.creations);
  }
}
