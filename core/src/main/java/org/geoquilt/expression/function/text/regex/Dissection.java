package org.geoquilt.expression.function.text.regex;

import static org.geoquilt.expression.function.text.regex.NfaSimulation.NONE;

import java.util.BitSet;
import java.util.List;
import org.geoquilt.expression.function.text.regex.Nfa.Subgraph;
import org.geoquilt.expression.function.text.regex.RegexNode.Greed;

/**
 * Henry Spencer's way to find the groups, as in PostgreSQL: once a part of the expression is known
 * to match a span of the text, the span is divided among that part's own parts, from the top down.
 * Each division reads the span a fixed number of times.
 */
sealed interface Dissection {
  /** For a part without groups. */
  Dissection NOTHING = new Nothing();

  /** Writes the start and end of group n at 2n and 2n + 1, for each group that takes part. */
  void apply(NfaSimulation simulation, int from, int to, int[] groups);

  /** A part of the expression: where it lies in the automaton, and how it is divided further. */
  record Subexpression(Subgraph graph, Greed greed, Dissection inner) {}

  record Nothing() implements Dissection {
    @Override
    public void apply(NfaSimulation simulation, int from, int to, int[] groups) {}
  }

  record Captured(int number, Dissection inner) implements Dissection {
    @Override
    public void apply(NfaSimulation simulation, int from, int to, int[] groups) {
      groups[2 * number] = from;
      groups[2 * number + 1] = to;
      inner.apply(simulation, from, to, groups);
    }
  }

  /** Each part in turn takes as much, or as little, as lets the rest match. */
  record InTurn(List<Subexpression> parts) implements Dissection {
    @Override
    public void apply(NfaSimulation simulation, int from, int to, int[] groups) {
      int exit = parts.getLast().graph().exit();
      int at = from;
      for (Subexpression part : parts.subList(0, parts.size() - 1)) {
        int end = split(simulation, part, new Subgraph(part.graph().exit(), exit), at, to, true);
        part.inner().apply(simulation, at, end, groups);
        at = end;
      }
      parts.getLast().inner().apply(simulation, at, to, groups);
    }
  }

  /** The first branch that matches the whole span takes it. */
  record FirstBranch(List<Subexpression> branches) implements Dissection {
    @Override
    public void apply(NfaSimulation simulation, int from, int to, int[] groups) {
      for (Subexpression branch : branches) {
        if (starts(simulation, branch.graph(), from, to).get(0)) {
          branch.inner().apply(simulation, from, to, groups);
          return;
        }
      }
    }
  }

  /**
   * From none to many rounds, of which the last keeps its groups. No round is empty, except that a
   * body that is not reluctant matches an empty span once if it can.
   *
   * @param rounds a copy of the body for each round, or one for all
   * @param rests what may follow each copy; empty if the rounds are unbounded
   */
  record LastRound(List<Subexpression> rounds, List<Subgraph> rests) implements Dissection {
    @Override
    public void apply(NfaSimulation simulation, int from, int to, int[] groups) {
      Subexpression body = rounds.getFirst();
      if (from < to) {
        int last =
            rests.isEmpty() ? unbounded(simulation, from, to) : counted(simulation, from, to);
        body.inner().apply(simulation, last, to, groups);
      } else if (body.greed() != Greed.SHORTEST
          && starts(simulation, body.graph(), from, to).get(0)) {
        body.inner().apply(simulation, from, to, groups);
      }
    }

    private int counted(NfaSimulation simulation, int from, int to) {
      int at = from;
      for (int round = 0; round < rounds.size() - 1; round++) {
        int end = split(simulation, rounds.get(round), rests.get(round), at, to, false);
        if (end == to) {
          break;
        }
        at = end;
      }
      return at;
    }

    /** One pass backwards finds, for every position, where the round that began there would end. */
    private int unbounded(NfaSimulation simulation, int from, int to) {
      Subexpression body = rounds.getFirst();
      int[] ends = new int[to - from];
      simulation.reset(body.graph(), false, to);
      simulation.spawn();
      while (simulation.position() > from) {
        simulation.step();
        int end = simulation.arrival();
        ends[simulation.position() - from] = end;
        if (end != NONE && body.greed() == Greed.SHORTEST) {
          simulation.spawnFirst();
        } else if (end != NONE) {
          simulation.spawn();
        }
      }
      int at = from;
      while (ends[at - from] != to) {
        at = ends[at - from];
      }
      return at;
    }
  }

  /** Where a part ends, such that it and the rest match the span. */
  private static int split(
      NfaSimulation simulation,
      Subexpression part,
      Subgraph rest,
      int from,
      int to,
      boolean mayBeEmpty) {
    BitSet restStarts = starts(simulation, rest, from, to);
    int end = NONE;
    simulation.reset(part.graph(), true, from);
    for (simulation.spawn(); simulation.isAlive(); simulation.step()) {
      int at = simulation.position();
      if (simulation.arrival() != NONE && restStarts.get(at - from) && (mayBeEmpty || at > from)) {
        end = at;
      }
      if (at == to || (end != NONE && part.greed() == Greed.SHORTEST)) {
        break;
      }
    }
    return end;
  }

  /** The positions, less {@code from}, from which the graph matches up to {@code to}. */
  private static BitSet starts(NfaSimulation simulation, Subgraph graph, int from, int to) {
    BitSet starts = new BitSet();
    simulation.reset(graph, false, to);
    for (simulation.spawn(); simulation.isAlive(); simulation.step()) {
      if (simulation.arrival() != NONE) {
        starts.set(simulation.position() - from);
      }
      if (simulation.position() == from) {
        break;
      }
    }
    return starts;
  }
}
