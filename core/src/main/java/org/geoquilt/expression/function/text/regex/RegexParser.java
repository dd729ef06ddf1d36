package org.geoquilt.expression.function.text.regex;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.function.text.regex.RegexNode.Anchor;
import org.geoquilt.expression.function.text.regex.RegexNode.Greed;
import org.geoquilt.expression.function.text.regex.RegexNode.OneOf;

/**
 * Recursive descent over PostgreSQL's "advanced" regular expressions. An invalid one fails with
 * 2201B, and one that needs backtracking with 0A000.
 */
final class RegexParser {
  private static final int MAX_COUNT = 255;
  private static final int MAX_DEPTH = 100;
  private static final int END = -1;

  private final String pattern;
  private final RegexOptions options;
  private final Alphabet alphabet;
  private int at;
  private int depth;
  private int groups;

  /** Reads the options that may stand at the start of the pattern, and override the flags. */
  RegexParser(String pattern, String flags, Alphabet alphabet) {
    this.pattern = pattern;
    this.alphabet = alphabet;
    String letters = flags;
    if (!flags.contains("q") && accept("***=")) {
      letters += "qt";
    } else if (!flags.contains("q")) {
      accept("***:");
      if (pattern.startsWith("(?", at) && Character.isLetter(peek(2))) {
        at += 2;
        String embedded = until(")", "invalid embedded option");
        if (!embedded.chars().allMatch(letter -> RegexOptions.LETTERS.indexOf(letter) >= 0)) {
          throw invalid("invalid embedded option");
        }
        letters += embedded;
      }
    }
    this.options = RegexOptions.of(letters);
  }

  static SqlException invalid(String why) {
    return new SqlException(
        SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + why);
  }

  static SqlException tooComplex() {
    return invalid("regular expression is too complex");
  }

  RegexNode parse() {
    if (pattern.length() > Nfa.MAX_STATES) {
      throw tooComplex();
    }
    if (options.literal()) {
      return new RegexNode.Concatenation(
          pattern.substring(at).codePoints().mapToObj(this::literal).toList());
    }
    RegexNode whole = alternation();
    if (peek(0) != END) {
      throw invalid("parentheses () not balanced");
    }
    return whole;
  }

  /** How many groups have been read. */
  int groups() {
    return groups;
  }

  private RegexNode alternation() {
    List<RegexNode> branches = new ArrayList<>();
    do {
      List<RegexNode> parts = new ArrayList<>();
      while (!atEndOfBranch()) {
        parts.add(piece());
      }
      branches.add(new RegexNode.Concatenation(parts));
    } while (accept("|"));
    return branches.size() == 1 ? branches.getFirst() : new RegexNode.Alternation(branches);
  }

  private boolean atEndOfBranch() {
    return skipComments() == END || peek(0) == '|' || peek(0) == ')';
  }

  private RegexNode piece() {
    if (atQuantifier()) {
      throw invalid("quantifier operand invalid");
    }
    RegexNode atom = atom();
    return atom instanceof Anchor || !atQuantifier() ? atom : quantified(atom);
  }

  private boolean atQuantifier() {
    int first = skipComments();
    if (first != '{') {
      return first == '*' || first == '+' || first == '?';
    }
    int brace = at++;
    boolean counts = PosixClasses.isDigit(skipSpace());
    at = brace;
    return counts;
  }

  private RegexNode quantified(RegexNode atom) {
    int symbol = next();
    int min = symbol == '{' ? count() : symbol == '+' ? 1 : 0;
    int max = symbol == '?' ? 1 : RegexNode.UNBOUNDED;
    boolean exact = symbol == '{' && !accept(",");
    if (symbol == '{') {
      max = exact ? min : PosixClasses.isDigit(skipSpace()) ? count() : max;
      if (min > max || !accept("}")) {
        throw invalid(peek(0) == END ? "braces {} not balanced" : "invalid repetition count(s)");
      }
    }
    Greed greed = accept("?") ? Greed.SHORTEST : Greed.LONGEST;
    // PostgreSQL forgets the greed of {1,1} on a group of one length that ends its branch.
    boolean rigidGroup = atom.traits().captures() && atom.traits().greed() == Greed.NONE;
    exact |= min == 1 && max == 1 && rigidGroup && atEndOfBranch();
    return max == 0
        ? Anchor.ANYWHERE
        : new RegexNode.Repetition(atom, min, max, exact ? Greed.NONE : greed);
  }

  private int count() {
    int count = 0;
    while (PosixClasses.isDigit(skipSpace())) {
      count = count * 10 + next() - '0';
      if (count > MAX_COUNT) {
        throw invalid("invalid repetition count(s)");
      }
    }
    return count;
  }

  private RegexNode atom() {
    int first = next();
    return switch (first) {
      case '(' -> group();
      case '[' ->
          accept("[:<:]]") ? Anchor.WORD_START : accept("[:>:]]") ? Anchor.WORD_END : bracket();
      case '.' -> allBut(_ -> false);
      case '^' -> options.newlineAnchors() ? Anchor.LINE_START : Anchor.TEXT_START;
      case '$' -> options.newlineAnchors() ? Anchor.LINE_END : Anchor.TEXT_END;
      case '\\' -> escape();
      default -> literal(first);
    };
  }

  private RegexNode group() {
    if (accept("?=") || accept("?!") || accept("?<=") || accept("?<!")) {
      throw SqlException.unsupported("lookahead or lookbehind in a regular expression");
    }
    if (++depth > MAX_DEPTH) {
      throw tooComplex();
    }
    int number = accept("?:") ? 0 : ++groups;
    RegexNode body = alternation();
    if (!accept(")")) {
      throw invalid("parentheses () not balanced");
    }
    depth--;
    return number == 0 ? body : new RegexNode.Capture(number, body);
  }

  private RegexNode escape() {
    Anchor anchor =
        switch (peek(0)) {
          case 'A' -> Anchor.TEXT_START;
          case 'Z' -> Anchor.TEXT_END;
          case 'm' -> Anchor.WORD_START;
          case 'M' -> Anchor.WORD_END;
          case 'y' -> Anchor.WORD_BOUNDARY;
          case 'Y' -> Anchor.NO_WORD_BOUNDARY;
          default -> null;
        };
    if (anchor != null) {
      at++;
      return anchor;
    }
    IntPredicate shorthand = shorthand();
    return shorthand != null ? OneOf.matching(shorthand) : literal(escapedCharacter());
  }

  /** After a backslash: the class that the next letter stands for, or null. */
  private IntPredicate shorthand() {
    int index = "dswDSW".indexOf(peek(0));
    if (index < 0) {
      return null;
    }
    at++;
    IntPredicate named =
        PosixClasses.named(List.of("digit", "space", "word").get(index % 3), false, alphabet);
    return index < 3 ? named : named.negate();
  }

  private int escapedCharacter() {
    if (PosixClasses.isDigit(peek(0))) {
      return octal();
    }
    int letter = next();
    int simple = "abBefnrtv".indexOf(letter);
    if (simple >= 0) {
      return "\007\b\\\033\f\n\r\t\013".charAt(simple);
    }
    if (letter == 'c' && peek(0) != END) {
      return next() & 0x1f;
    }
    if (letter == 'u' || letter == 'U' || letter == 'x') {
      int digits = letter == 'u' ? 4 : 8;
      return letter == 'x' ? number(16, 1, MAX_COUNT) : number(16, digits, digits);
    }
    if (letter == END || (letter < 128 && Character.isLetter(letter))) {
      throw invalid("invalid escape \\ sequence");
    }
    return letter;
  }

  /** Digits are a back reference if there is only one, or if so many groups have begun. */
  private int octal() {
    int start = at;
    if (peek(0) != '0') {
      int group = number(10, 1, 9);
      if (group <= groups) {
        throw SqlException.unsupported("a back reference in a regular expression");
      }
      if (at == start + 1) {
        throw invalid("invalid backreference number");
      }
      at = start;
    }
    return number(8, 1, peek(0) <= '3' ? 3 : 2);
  }

  private int number(int radix, int fewestDigits, int mostDigits) {
    int start = at;
    long value = 0;
    while (at - start < mostDigits && peek(0) < 128 && Character.digit(peek(0), radix) >= 0) {
      value = Math.min(value * radix + Character.digit(next(), radix), Integer.MAX_VALUE);
    }
    if (at - start < fewestDigits || value == Integer.MAX_VALUE) {
      throw invalid("invalid escape \\ sequence");
    }
    return (int) value;
  }

  private RegexNode bracket() {
    boolean negated = accept("^");
    List<IntPredicate> members = new ArrayList<>();
    do {
      if (!members.isEmpty() && atRange()) {
        throw invalid("invalid character range");
      }
      members.add(member());
    } while (!accept("]"));
    IntPredicate any = character -> members.stream().anyMatch(member -> member.test(character));
    return negated ? allBut(any) : OneOf.matching(any);
  }

  private IntPredicate member() {
    if (accept("[:")) {
      return PosixClasses.named(
          until(":]", "brackets [] not balanced"), options.ignoreCase(), alphabet);
    }
    if (accept("[=")) {
      return caseless(collatingElement("=]"));
    }
    if (peek(0) == '\\' && "dswDSW".indexOf(peek(1)) >= 0) {
      at++;
      return shorthand();
    }
    int low = bracketedCharacter();
    if (!atRange()) {
      return caseless(low);
    }
    at++;
    int high = peek(0) == '[' && ":=".indexOf(peek(1)) >= 0 ? END : bracketedCharacter();
    if (low > high) {
      throw invalid("invalid character range");
    }
    IntPredicate range = character -> character >= low && character <= high;
    return options.ignoreCase() ? range.or(character -> isOtherCaseIn(range, character)) : range;
  }

  private boolean atRange() {
    return peek(0) == '-' && peek(1) != ']';
  }

  private int bracketedCharacter() {
    if (peek(0) == END) {
      throw invalid("brackets [] not balanced");
    }
    return accept("[.") ? collatingElement(".]") : accept("\\") ? escapedCharacter() : next();
  }

  private int collatingElement(String closer) {
    int[] name = until(closer, "brackets [] not balanced").codePoints().toArray();
    if (name.length != 1) {
      throw SqlException.unsupported("a named collating element in a regular expression");
    }
    return name[0];
  }

  private boolean isOtherCaseIn(IntPredicate range, int character) {
    int lower = alphabet.lower(character);
    int upper = alphabet.upper(character);
    return (range.test(lower) && alphabet.upper(lower) == character)
        || (range.test(upper) && alphabet.lower(upper) == character);
  }

  private RegexNode literal(int character) {
    return OneOf.matching(caseless(character));
  }

  /** The character, in either case if case is ignored. */
  private IntPredicate caseless(int character) {
    int lower = options.ignoreCase() ? alphabet.lower(character) : character;
    int upper = options.ignoreCase() ? alphabet.upper(character) : character;
    return other -> other == lower || other == upper;
  }

  private RegexNode allBut(IntPredicate excluded) {
    boolean newlineStops = options.newlineStops();
    return OneOf.matching(c -> !excluded.test(c) && !(newlineStops && c == '\n'));
  }

  /** Returns the next character that counts, without consuming it. */
  private int skipComments() {
    while (skipSpace() == '(' && accept("(?#")) {
      skipPast(')');
    }
    return peek(0);
  }

  private int skipSpace() {
    while (options.expanded()
        && (peek(0) == '#' || (alphabet.has(peek(0)) && PosixClasses.isSpace(peek(0))))) {
      if (next() == '#') {
        skipPast('\n');
      }
    }
    return peek(0);
  }

  private void skipPast(char closer) {
    int found = pattern.indexOf(closer, at);
    at = found < 0 ? pattern.length() : found + 1;
  }

  private String until(String closer, String complaint) {
    int end = pattern.indexOf(closer, at);
    if (end < 0) {
      throw invalid(complaint);
    }
    String between = pattern.substring(at, end);
    at = end + closer.length();
    return between;
  }

  private boolean accept(String expected) {
    boolean found = pattern.startsWith(expected, at);
    at += found ? expected.length() : 0;
    return found;
  }

  private int peek(int ahead) {
    return at + ahead < pattern.length() ? pattern.codePointAt(at + ahead) : END;
  }

  private int next() {
    int character = peek(0);
    at += character == END ? 0 : Character.charCount(character);
    return character;
  }
}
