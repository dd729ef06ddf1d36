package org.geoquilt.expression.function.text.regex;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import org.geoquilt.expression.function.text.regex.RegexNode.OneOf;

/** A nondeterministic finite automaton, whose arcs can be followed in either direction. */
final class Nfa {
  /** Counted repetitions are written out, so a few nested ones would fill any heap. */
  static final int MAX_STATES = 200_000;

  /**
   * An arc in a state's list.
   *
   * @param label a {@link OneOf}, which consumes a character, or an anchor
   */
  record Arc(RegexNode label, int target, Arc next) {}

  /** The paths from one state to another. They match one part of the expression. */
  record Subgraph(int entry, int exit) {}

  private Arc[] outgoing = new Arc[16];
  private Arc[] incoming = new Arc[16];
  private int states;

  int newState() {
    if (states == MAX_STATES) {
      throw RegexParser.tooComplex();
    }
    if (states == outgoing.length) {
      outgoing = Arrays.copyOf(outgoing, 2 * states);
      incoming = Arrays.copyOf(incoming, 2 * states);
    }
    return states++;
  }

  Subgraph newSubgraph() {
    return new Subgraph(newState(), newState());
  }

  void connect(int from, RegexNode label, int to) {
    outgoing[from] = new Arc(label, to, outgoing[from]);
    incoming[to] = new Arc(label, from, incoming[to]);
  }

  void connect(int from, int to) {
    connect(from, RegexNode.Anchor.ANYWHERE, to);
  }

  int states() {
    return states;
  }

  /** The first arc of each state's list. */
  Arc[] arcs(boolean forward) {
    return forward ? outgoing : incoming;
  }

  /** At least the characters at which a match can begin. */
  OneOf firstCharacters(Subgraph graph) {
    long below64 = 0;
    long below128 = 0;
    BitSet seen = new BitSet();
    Deque<Integer> pending = new ArrayDeque<>();
    pending.push(graph.entry());
    while (!pending.isEmpty()) {
      for (Arc arc = outgoing[pending.pop()]; arc != null; arc = arc.next()) {
        if (arc.label() instanceof OneOf characters) {
          below64 |= characters.below64();
          below128 |= characters.below128();
        } else if (!seen.get(arc.target())) {
          seen.set(arc.target());
          pending.push(arc.target());
        }
      }
    }
    boolean mayBeEmpty = seen.get(graph.exit());
    return mayBeEmpty ? new OneOf(-1, -1, _ -> true) : new OneOf(below64, below128, _ -> true);
  }
}
