package org.geoquilt.sql.tree;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;

/**
 * The order in which PostgreSQL meets the uses of parameters, the first of which gives an untyped
 * one its type. It is that of the text, except that a select list comes after its FROM, and the new
 * values of an UPDATE after its WHERE.
 */
public final class ParameterOrder {
  private final List<AtomicInteger> ranks = new ArrayList<>();
  private List<AtomicInteger> lastList = List.of();
  private int next;

  /** The rank of one more use. It is final once the query has been parsed. */
  IntSupplier add() {
    ranks.add(new AtomicInteger(next++));
    return ranks.getLast()::get;
  }

  public int count() {
    return ranks.size();
  }

  /** Puts some uses after all that have been read, given the counts before and after them. */
  public void postpone(int from, int to) {
    postpone(ranks.subList(from, to));
  }

  private void postpone(List<AtomicInteger> uses) {
    uses.stream()
        .sorted(Comparator.comparingInt(AtomicInteger::get))
        .toList()
        .forEach(rank -> rank.set(next++));
  }

  /** Says which uses are in the select list of a query block that has just ended. */
  public void noteList(int from, int to) {
    lastList = List.copyOf(ranks.subList(from, to));
  }

  /** For the query that stands for an UPDATE. */
  public void postponeOutermostList() {
    postpone(lastList);
  }
}
