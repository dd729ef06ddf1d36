package org.geoquilt.sql.lexer;

import com.google.common.base.Ascii;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.runtime.HeapGuard;
import org.geoquilt.sql.lexer.Token.Kind;

/** A hand-written scanner: cuts text into tokens as PostgreSQL 15 does. */
public final class Lexer {
  private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";

  /** An operator with one of these may end in + or -; any other gives those back. */
  private static final String NON_STANDARD_CHARACTERS = "~!@#%^&|`?";

  private static final int MAX_NAME_BYTES = 63;
  private static final int MAX_PARAMETER = 65_535;

  /** Planning takes memory for each token, and no statement may fill the heap. */
  private static final long MAX_TOKENS = Runtime.getRuntime().maxMemory() / 1024;

  private final String text;
  private final boolean truncates;
  private final boolean conformingStrings;
  private int at;

  private Lexer(String text, boolean truncates, boolean conformingStrings) {
    this.conformingStrings = conformingStrings;
    this.text = text;
    this.truncates = truncates;
  }

  /** The tokens, without white space and comments. */
  public static List<Token> tokens(String text) {
    return tokens(text, true);
  }

  /** Does the same for a client, which may have turned standard_conforming_strings off. */
  public static List<Token> tokens(String text, boolean conformingStrings) {
    return tokens(text, true, conformingStrings);
  }

  /** The same, but a quoted name is kept whole however long it is. */
  public static List<Token> tokensWithWholeNames(String text) {
    return tokens(text, false, true);
  }

  private static List<Token> tokens(String text, boolean truncates, boolean conformingStrings) {
    if (text.indexOf('\0') >= 0) {
      throw new SqlException(
          SqlState.INVALID_ENCODING, "invalid byte sequence for encoding \"UTF8\": 0x00");
    }
    Lexer lexer = new Lexer(text, truncates, conformingStrings);
    List<Token> tokens = new ArrayList<>();
    HeapGuard guard = new HeapGuard();
    while (lexer.skipBlanks()) {
      tokens.add(lexer.token());
      guard.took(HeapSize.ofValue(tokens.getLast().text()));
      if (tokens.size() > MAX_TOKENS) {
        throw new SqlException(
            SqlState.OUT_OF_MEMORY,
            "the statement is too long for this gateway to plan",
            "Send many rows with COPY, or in several INSERTs.",
            null);
      }
    }
    return tokens;
  }

  private Token token() {
    char first = text.charAt(at);
    if (first == '\'') {
      return new Token(Kind.STRING, string(!conformingStrings));
    }
    if (first == '"') {
      return quotedName();
    }
    if (first == '$') {
      return isDigit(peek(1)) ? parameter() : dollarQuoted();
    }
    if (isDigit(first) || (first == '.' && isDigit(peek(1)))) {
      return number();
    }
    if (startsName(first)) {
      return word();
    }
    if (OPERATOR_CHARACTERS.indexOf(first) >= 0) {
      return operator();
    }
    int start = at;
    at += text.startsWith("::", at) ? 2 : 1;
    return new Token(Kind.PUNCTUATION, text.substring(start, at));
  }

  /** Returns whether any text is left. */
  private boolean skipBlanks() {
    while (at < text.length()) {
      if (isSpace(text.charAt(at))) {
        at++;
      } else if (text.startsWith("--", at)) {
        at = endOfLine(at);
      } else if (text.startsWith("/*", at)) {
        skipBlockComment();
      } else {
        return true;
      }
    }
    return false;
  }

  private int endOfLine(int from) {
    int end = from;
    while (end < text.length() && text.charAt(end) != '\n' && text.charAt(end) != '\r') {
      end++;
    }
    return end;
  }

  private void skipBlockComment() {
    int depth = 0;
    do {
      if (at >= text.length()) {
        throw error("unterminated /* comment");
      }
      int change = text.startsWith("/*", at) ? 1 : text.startsWith("*/", at) ? -1 : 0;
      depth += change;
      at += change == 0 ? 1 : 2;
    } while (depth > 0);
  }

  private Token word() {
    int start = at;
    while (startsName(peek(0)) || isDigit(peek(0)) || peek(0) == '$') {
      at++;
    }
    String word = Ascii.toLowerCase(text.substring(start, at));
    if (peek(0) == '\'' && word.equals("e")) {
      return new Token(Kind.STRING, string(true));
    }
    if (peek(0) == '\'' && word.equals("n")) {
      return new Token(Kind.WORD, "bpchar");
    }
    if (peek(0) == '\'' && (word.equals("b") || word.equals("x"))) {
      throw SqlException.unsupported("a bit string");
    }
    if (word.equals("u") && (text.startsWith("&'", at) || text.startsWith("&\"", at))) {
      throw SqlException.unsupported("the U& notation");
    }
    return new Token(Kind.WORD, truncated(word));
  }

  private Token quotedName() {
    String name = quoted('"', false, "unterminated quoted identifier").replace("\"\"", "\"");
    if (name.isEmpty()) {
      throw error("zero-length delimited identifier");
    }
    return new Token(Kind.QUOTED_NAME, truncates ? truncated(name) : name);
  }

  private static String truncated(String name) {
    String kept = name.substring(0, Math.min(name.length(), MAX_NAME_BYTES + 1));
    while (kept.length() * 3 > MAX_NAME_BYTES
        && kept.getBytes(StandardCharsets.UTF_8).length > MAX_NAME_BYTES) {
      kept = kept.substring(0, kept.offsetByCodePoints(kept.length(), -1));
    }
    return kept;
  }

  private String string(boolean escapes) {
    StringBuilder value = new StringBuilder();
    do {
      String raw = quoted('\'', escapes, "unterminated quoted string");
      value.append(escapes ? Escapes.decode(raw) : raw.replace("''", "'"));
    } while (skipToContinuation());
    return value.toString();
  }

  /** Two strings with a line break between them are one. */
  private boolean skipToContinuation() {
    int next = at;
    boolean lineBreak = false;
    while (next < text.length() && (isSpace(text.charAt(next)) || text.startsWith("--", next))) {
      lineBreak |= text.charAt(next) == '\n' || text.charAt(next) == '\r';
      next = text.charAt(next) == '-' ? endOfLine(next) : next + 1;
    }
    boolean continues = lineBreak && text.startsWith("'", next);
    at = continues ? next : at;
    return continues;
  }

  /** What stands between two quotes, as it was written. */
  private String quoted(char quote, boolean escapes, String unterminated) {
    int start = ++at;
    while (peek(0) != quote || peek(1) == quote) {
      if (at >= text.length()) {
        throw error(unterminated);
      }
      at += peek(0) == quote || (escapes && peek(0) == '\\') ? 2 : 1;
    }
    return text.substring(start, at++);
  }

  private Token dollarQuoted() {
    int start = at++;
    while (startsName(peek(0)) || isDigit(peek(0))) {
      at++;
    }
    if (peek(0) != '$') {
      throw error("syntax error at or near \"$\"");
    }
    String tag = text.substring(start, ++at);
    int end = text.indexOf(tag, at);
    if (end < 0) {
      throw error("unterminated dollar-quoted string");
    }
    Token token = new Token(Kind.STRING, text.substring(at, end));
    at = end + tag.length();
    return token;
  }

  private Token parameter() {
    int start = ++at;
    skipDigits();
    String digits = text.substring(start, at);
    int number = digits.length() > 5 ? 0 : Integer.parseInt(digits);
    if (number < 1 || number > MAX_PARAMETER) {
      throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + digits);
    }
    return new Token(Kind.PARAMETER, digits);
  }

  private Token number() {
    int start = at;
    skipDigits();
    if (peek(0) == '.' && peek(1) != '.') {
      at++;
      skipDigits();
    }
    int sign = peek(1) == '+' || peek(1) == '-' ? 1 : 0;
    if ((peek(0) == 'e' || peek(0) == 'E') && isDigit(peek(1 + sign))) {
      at += 1 + sign;
      skipDigits();
    }
    if (startsName(peek(0))) {
      String junk = text.substring(start, at + 1);
      throw error("trailing junk after numeric literal at or near \"" + junk + "\"");
    }
    return new Token(Kind.NUMBER, text.substring(start, at));
  }

  private Token operator() {
    int start = at;
    boolean standard = true;
    while (OPERATOR_CHARACTERS.indexOf(peek(0)) >= 0
        && !text.startsWith("--", at)
        && !text.startsWith("/*", at)) {
      standard &= NON_STANDARD_CHARACTERS.indexOf(text.charAt(at++)) < 0;
      if (at - start > MAX_NAME_BYTES) {
        throw error("operator too long");
      }
    }
    while (standard && at - start > 1 && (peek(-1) == '+' || peek(-1) == '-')) {
      at--;
    }
    String symbol = text.substring(start, at);
    return new Token(Kind.OPERATOR, symbol.equals("!=") ? "<>" : symbol);
  }

  private void skipDigits() {
    while (isDigit(peek(0))) {
      at++;
    }
  }

  private char peek(int ahead) {
    return at + ahead < text.length() ? text.charAt(at + ahead) : '\0';
  }

  private static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }

  private static boolean isSpace(char c) {
    return c == ' ' || c == '\t' || c == '\n' || c == '\r' || c == '\f';
  }

  private static boolean startsName(char c) {
    return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '_' || c >= 0x80;
  }

  private static SqlException error(String message) {
    return new SqlException(SqlState.SYNTAX_ERROR, message);
  }
}
