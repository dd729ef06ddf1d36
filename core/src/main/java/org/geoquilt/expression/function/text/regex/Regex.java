package org.geoquilt.expression.function.text.regex;

import static org.geoquilt.expression.function.text.regex.NfaSimulation.NONE;

import java.util.Arrays;
import org.geoquilt.expression.function.text.regex.Dissection.Subexpression;
import org.geoquilt.expression.function.text.regex.RegexNode.Greed;

/**
 * A compiled regular expression, and a cursor over its matches in one text at a time. A match
 * starts as early as it can. It is then the longest, or the shortest if the expression's first
 * quantifier is reluctant. For one thread only.
 */
public final class Regex {
  private final Subexpression whole;
  private final RegexNode.OneOf firstCharacters;
  private final NfaSimulation simulation;
  private final int[] groups;
  private boolean dissected;
  private String text;
  private int searchFrom;

  /**
   * Compiles a pattern.
   *
   * @param flags PostgreSQL's option letters, without g
   */
  public Regex(String pattern, String flags) {
    this(pattern, flags, Alphabet.UNICODE);
  }

  public Regex(String pattern, String flags, Alphabet alphabet) {
    RegexParser parser = new RegexParser(pattern, flags, alphabet);
    Nfa nfa = new Nfa();
    this.whole = new RegexCompiler(nfa).compile(parser.parse(), nfa.newSubgraph());
    this.firstCharacters = nfa.firstCharacters(whole.graph());
    this.simulation = new NfaSimulation(nfa, alphabet);
    this.groups = new int[2 * (parser.groups() + 1)];
  }

  /** How many steps of single threads all its searches have taken. */
  long work() {
    return simulation.work();
  }

  /** Puts the cursor before the first match in a text. */
  public Regex in(String subject) {
    text = subject;
    searchFrom = 0;
    simulation.read(subject);
    return this;
  }

  /** Whether there is a further match. This stops as soon as it knows, and finds no groups. */
  public boolean occurs() {
    return reachAnyMatch();
  }

  /** Moves to the next match. After an empty one, the search resumes one character later. */
  public boolean find() {
    if (!reachAnyMatch()) {
      return false;
    }
    // A thread that began earlier may still arrive, and so may this one again.
    for (; ; simulation.step()) {
      int start = simulation.arrival();
      if (start != NONE) {
        groups[0] = start;
        groups[1] = simulation.position();
        simulation.dropAfter(whole.greed() == Greed.SHORTEST ? start - 1 : start);
      }
      if (!simulation.isAlive() || simulation.position() == text.length()) {
        break;
      }
    }
    dissected = false;
    searchFrom = end();
    if (start() == end()) {
      searchFrom += end() < text.length() ? Character.charCount(text.codePointAt(end())) : 1;
    }
    return true;
  }

  public int start() {
    return groups[0];
  }

  public int end() {
    return groups[1];
  }

  public int groupCount() {
    return groups.length / 2 - 1;
  }

  /** What a group matched, or null if it took no part. Group 0 is the whole match. */
  public String group(int number) {
    if (number > 0 && !dissected) {
      Arrays.fill(groups, 2, groups.length, NONE);
      whole.inner().apply(simulation, start(), end(), groups);
      dissected = true;
    }
    int from = groups[2 * number];
    return from == NONE ? null : text.substring(from, groups[2 * number + 1]);
  }

  /** Starts a thread at every position where one could succeed, until the first arrives. */
  private boolean reachAnyMatch() {
    if (searchFrom > text.length()) {
      return false;
    }
    simulation.reset(whole.graph(), true, searchFrom);
    for (; ; simulation.step()) {
      if (!simulation.isAlive()) {
        simulation.reset(whole.graph(), true, nextCandidate(simulation.position()));
      }
      int at = simulation.position();
      if (at == text.length() || firstCharacters.has(text.charAt(at))) {
        simulation.spawn();
      }
      if (simulation.arrival() != NONE || at == text.length()) {
        return simulation.arrival() != NONE;
      }
    }
  }

  private int nextCandidate(int from) {
    int at = from;
    while (at < text.length() && !firstCharacters.has(text.charAt(at))) {
      at++;
    }
    return at;
  }
}
