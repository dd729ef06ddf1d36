package org.geoquilt.sql.planner;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.tree.CallSite;

/** Changes of a text, all of which name its tokens by their positions before any change. */
final class TokenEdits {
  private final List<Token> text;
  private final Map<Integer, String> before = new HashMap<>();
  private final Map<Integer, String> instead = new HashMap<>();
  private final Map<Integer, String> after = new HashMap<>();

  TokenEdits(List<Token> text) {
    this.text = text;
  }

  /** Returns a text with SQL in place of its tokens from the start to before the end. */
  static List<Token> replaced(List<Token> query, int start, int end, String sql) {
    return ImmutableList.<Token>builder()
        .addAll(query.subList(0, start))
        .addAll(Lexer.tokens(sql))
        .addAll(query.subList(end, query.size()))
        .build();
  }

  /** Gives a call another name, which is written in SQL. */
  void rename(CallSite call, String name) {
    for (int at = call.start(); !text.get(at).is("("); at++) {
      instead.put(at, at == call.start() ? name : "");
    }
  }

  /** Puts SQL, which may be empty, in place of one token. */
  void replace(int position, String sql) {
    instead.put(position, sql);
  }

  /** Puts SQL around the tokens from the start to before the end. Outer ranges must come first. */
  void enclose(int start, int end, String opening, String closing) {
    before.merge(start, opening, (outer, inner) -> outer + " " + inner);
    after.merge(end - 1, closing, (outer, inner) -> inner + " " + outer);
  }

  List<Token> result() {
    List<Token> result = new ArrayList<>();
    for (int at = 0; at < text.size(); at++) {
      result.addAll(tokensOf(before.get(at), List.of()));
      result.addAll(tokensOf(instead.get(at), List.of(text.get(at))));
      result.addAll(tokensOf(after.get(at), List.of()));
    }
    return result;
  }

  private static List<Token> tokensOf(String sql, List<Token> ifNull) {
    return sql == null ? ifNull : Lexer.tokens(sql);
  }
}
