package org.geoquilt.sql.lexer;

import java.util.List;
import org.geoquilt.data.format.Quoting;

/**
 * One token of SQL text.
 *
 * @param text without quotes and escapes; a word is in lower case, a parameter is its number
 */
public record Token(Kind kind, String text) {
  /** What the lexer tells apart. A keyword is a word: only the grammar knows which it is. */
  public enum Kind {
    WORD,
    QUOTED_NAME,
    STRING,
    NUMBER,
    PARAMETER,
    OPERATOR,
    PUNCTUATION,
    END
  }

  /** Whether this is that keyword, operator or punctuation mark. */
  public boolean is(String spelling) {
    return (kind == Kind.WORD || kind == Kind.OPERATOR || kind == Kind.PUNCTUATION)
        && text.equals(spelling);
  }

  /** Text from which the lexer makes these tokens again. */
  public static String written(List<Token> tokens) {
    StringBuilder text = new StringBuilder();
    for (int at = 0; at < tokens.size(); at++) {
      // PostgreSQL reads := as one token.
      boolean isJoined = at == 0 || (tokens.get(at - 1).is(":") && tokens.get(at).is("="));
      text.append(isJoined ? "" : " ").append(tokens.get(at).written());
    }
    return text.toString();
  }

  private String written() {
    return switch (kind) {
      case STRING -> Quoting.literal(text);
      case QUOTED_NAME -> Quoting.name(text);
      case PARAMETER -> "$" + text;
      case WORD, NUMBER, OPERATOR, PUNCTUATION, END -> text;
    };
  }

  /** Whether this is that name, quoted or not. */
  public boolean names(String name) {
    return (kind == Kind.WORD || kind == Kind.QUOTED_NAME) && text.equals(name);
  }
}
