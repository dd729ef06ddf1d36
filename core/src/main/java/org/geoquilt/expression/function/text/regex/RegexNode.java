package org.geoquilt.expression.function.text.regex;

import java.util.List;
import java.util.function.IntPredicate;

/** The syntax tree of a regular expression. */
sealed interface RegexNode {
  int UNBOUNDED = Integer.MAX_VALUE;

  /** Whether an expression wants the longest or the shortest text. One with NONE has one length. */
  enum Greed {
    NONE,
    LONGEST,
    SHORTEST
  }

  /**
   * What decides how a match is divided.
   *
   * @param greed that of the first part that has any
   * @param mixed whether some other part has the opposite
   */
  record Traits(Greed greed, boolean mixed, boolean captures) {
    static final Traits PLAIN = of(Greed.NONE);

    static Traits of(Greed greed) {
      return new Traits(greed, false, false);
    }

    Traits then(Traits next) {
      boolean clash = greed != Greed.NONE && next.greed != Greed.NONE && greed != next.greed;
      return new Traits(
          greed == Greed.NONE ? next.greed : greed,
          mixed || next.mixed || clash,
          captures || next.captures);
    }

    Traits then(List<RegexNode> nodes) {
      return nodes.stream().map(RegexNode::traits).reduce(this, Traits::then);
    }
  }

  default Traits traits() {
    return Traits.PLAIN;
  }

  /** Any one of some code points. The two masks answer for ASCII without a call. */
  record OneOf(long below64, long below128, IntPredicate test) implements RegexNode {
    static OneOf matching(IntPredicate test) {
      long[] masks = new long[2];
      for (int character = 0; character < 128; character++) {
        masks[character / 64] |= test.test(character) ? 1L << character : 0;
      }
      return new OneOf(masks[0], masks[1], test);
    }

    boolean has(int character) {
      return character < 128
          ? ((character < 64 ? below64 : below128) >>> character & 1) != 0
          : test.test(character);
    }
  }

  /** A condition on a position, which consumes nothing. */
  enum Anchor implements RegexNode {
    ANYWHERE,
    TEXT_START,
    TEXT_END,
    LINE_START,
    LINE_END,
    WORD_START,
    WORD_END,
    WORD_BOUNDARY,
    NO_WORD_BOUNDARY;

    boolean holds(String text, int at, Alphabet alphabet) {
      return switch (this) {
        case ANYWHERE -> true;
        case TEXT_START -> at == 0;
        case TEXT_END -> at == text.length();
        case LINE_START -> at == 0 || text.charAt(at - 1) == '\n';
        case LINE_END -> at == text.length() || text.charAt(at) == '\n';
        case WORD_START -> !wordBefore(text, at, alphabet) && wordAfter(text, at, alphabet);
        case WORD_END -> wordBefore(text, at, alphabet) && !wordAfter(text, at, alphabet);
        case WORD_BOUNDARY -> wordBefore(text, at, alphabet) != wordAfter(text, at, alphabet);
        case NO_WORD_BOUNDARY -> wordBefore(text, at, alphabet) == wordAfter(text, at, alphabet);
      };
    }

    private static boolean wordBefore(String text, int at, Alphabet alphabet) {
      return at > 0 && alphabet.isWord(text.codePointBefore(at));
    }

    private static boolean wordAfter(String text, int at, Alphabet alphabet) {
      return at < text.length() && alphabet.isWord(text.codePointAt(at));
    }
  }

  record Concatenation(List<RegexNode> parts, Traits traits) implements RegexNode {
    Concatenation(List<RegexNode> parts) {
      this(List.copyOf(parts), Traits.PLAIN.then(parts));
    }
  }

  record Alternation(List<RegexNode> branches, Traits traits) implements RegexNode {
    Alternation(List<RegexNode> branches) {
      this(List.copyOf(branches), Traits.of(Greed.LONGEST).then(branches));
    }
  }

  record Repetition(RegexNode body, int min, int max, Traits traits) implements RegexNode {
    Repetition(RegexNode body, int min, int max, Greed greed) {
      this(body, min, max, Traits.of(greed).then(body.traits()));
    }
  }

  record Capture(int number, RegexNode body, Traits traits) implements RegexNode {
    Capture(int number, RegexNode body) {
      this(number, body, body.traits().then(new Traits(Greed.NONE, false, true)));
    }
  }
}
