package org.geoquilt.expression.function.text.regex;

import static org.geoquilt.expression.function.text.regex.RegexNode.UNBOUNDED;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.expression.function.text.regex.Dissection.Subexpression;
import org.geoquilt.expression.function.text.regex.Nfa.Subgraph;
import org.geoquilt.expression.function.text.regex.RegexNode.Alternation;
import org.geoquilt.expression.function.text.regex.RegexNode.Anchor;
import org.geoquilt.expression.function.text.regex.RegexNode.Capture;
import org.geoquilt.expression.function.text.regex.RegexNode.Concatenation;
import org.geoquilt.expression.function.text.regex.RegexNode.OneOf;
import org.geoquilt.expression.function.text.regex.RegexNode.Repetition;
import org.geoquilt.expression.function.text.regex.RegexNode.Traits;

/**
 * Thompson's construction. A part owns every arc out of its entry and into its exit, and adds none
 * the other way round, so each part can also be simulated alone.
 */
final class RegexCompiler {
  private final Nfa nfa;
  private int compiledParts;

  RegexCompiler(Nfa nfa) {
    this.nfa = nfa;
  }

  Subexpression compile(RegexNode node, Subgraph graph) {
    // A group takes memory, but no state.
    if (++compiledParts > Nfa.MAX_STATES) {
      throw RegexParser.tooComplex();
    }
    Dissection dissection =
        switch (node) {
          case OneOf _, Anchor _ -> {
            nfa.connect(graph.entry(), node, graph.exit());
            yield Dissection.NOTHING;
          }
          case Capture capture ->
              new Dissection.Captured(capture.number(), compile(capture.body(), graph).inner());
          case Concatenation(List<RegexNode> parts, Traits traits) ->
              chain(traits.captures() ? inRuns(parts) : parts, graph);
          case Alternation alternation -> branches(alternation.branches(), graph);
          case Repetition repetition -> repeat(repetition, graph);
        };
    Traits traits = node.traits();
    return new Subexpression(
        graph, traits.greed(), traits.captures() ? dissection : Dissection.NOTHING);
  }

  /** Neighbours that have no groups and agree in greed take their share of a match as one. */
  private static List<RegexNode> inRuns(List<RegexNode> parts) {
    List<RegexNode> runs = new ArrayList<>();
    Traits traits = Traits.PLAIN;
    int first = 0;
    for (int i = 0; i < parts.size(); i++) {
      traits = traits.then(parts.get(i).traits());
      if (traits.captures() || traits.mixed()) {
        if (first < i) {
          runs.add(new Concatenation(parts.subList(first, i)));
        }
        runs.add(parts.get(i));
        traits = Traits.PLAIN;
        first = i + 1;
      }
    }
    if (first < parts.size()) {
      runs.add(new Concatenation(parts.subList(first, parts.size())));
    }
    return runs;
  }

  private Dissection chain(List<RegexNode> parts, Subgraph graph) {
    if (parts.isEmpty()) {
      return compile(Anchor.ANYWHERE, graph).inner();
    }
    List<Subexpression> compiled = new ArrayList<>();
    int entry = graph.entry();
    for (RegexNode part : parts) {
      int exit = compiled.size() == parts.size() - 1 ? graph.exit() : nfa.newState();
      compiled.add(compile(part, new Subgraph(entry, exit)));
      entry = exit;
    }
    return new Dissection.InTurn(compiled);
  }

  private Dissection branches(List<RegexNode> branches, Subgraph graph) {
    return new Dissection.FirstBranch(
        branches.stream().map(branch -> between(graph.entry(), branch, graph.exit())).toList());
  }

  /** Only the last round of x{m,n} keeps its groups, so with m > 0 it is x{m-1,n-1} and then x. */
  private Dissection repeat(Repetition repetition, Subgraph graph) {
    RegexNode body = repetition.body();
    if (repetition.min() == 0) {
      return optional(body, repetition.max(), graph);
    }
    int entry = graph.entry();
    for (int round = 1; round < repetition.min(); round++) {
      entry = compile(body, new Subgraph(entry, nfa.newState())).graph().exit();
    }
    int more = repetition.max() == UNBOUNDED ? UNBOUNDED : repetition.max() - repetition.min();
    Subgraph last = new Subgraph(nfa.newState(), graph.exit());
    optional(body, more, new Subgraph(entry, last.entry()));
    Subexpression earlier =
        new Subexpression(
            new Subgraph(graph.entry(), last.entry()),
            repetition.traits().greed(),
            Dissection.NOTHING);
    return new Dissection.InTurn(List.of(earlier, compile(body, last)));
  }

  /** From none to {@code max} rounds. */
  private Dissection optional(RegexNode body, int max, Subgraph graph) {
    nfa.connect(graph.entry(), graph.exit());
    if (max == UNBOUNDED) {
      Subexpression round = between(graph.entry(), body, graph.exit());
      nfa.connect(round.graph().exit(), round.graph().entry());
      return new Dissection.LastRound(List.of(round), List.of());
    }
    List<Subexpression> rounds = new ArrayList<>();
    List<Subgraph> rests = new ArrayList<>();
    // As (x(x(x)?)?)?, so that what follows each round is a part too.
    for (Subgraph outer = graph; rounds.size() < max; outer = rests.getLast()) {
      Subgraph rest = nfa.newSubgraph();
      rounds.add(between(outer.entry(), body, rest.entry()));
      nfa.connect(rest.entry(), rest.exit());
      nfa.connect(rest.exit(), outer.exit());
      rests.add(rest);
    }
    return new Dissection.LastRound(rounds, rests);
  }

  /** A part with an entry and an exit of its own, as one of the ways from a state to another. */
  private Subexpression between(int from, RegexNode node, int to) {
    Subgraph own = nfa.newSubgraph();
    nfa.connect(from, own.entry());
    nfa.connect(own.exit(), to);
    return compile(node, own);
  }
}
