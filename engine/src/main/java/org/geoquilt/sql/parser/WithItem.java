package org.geoquilt.sql.parser;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.tree.NodeFactory;

/**
 * One query of a WITH clause. Under RECURSIVE each may read any other.
 *
 * @param text all of it, from its name on
 * @param body its query
 * @param reads the names in its FROM clauses that may be those of the items
 */
public record WithItem(
    String name, List<String> columns, List<Token> text, List<Token> body, Set<String> reads) {
  /** The items of a list, each after those that it reads. */
  public static List<WithItem> parseAll(Tokens tokens) {
    Map<String, WithItem> waiting = new LinkedHashMap<>();
    for (WithItem item : parseInOrder(tokens)) {
      waiting.put(item.name, item);
    }
    List<WithItem> sorted = new ArrayList<>();
    while (!waiting.isEmpty()) {
      WithItem next =
          waiting.values().stream()
              .filter(
                  item ->
                      item.reads.stream()
                          .noneMatch(read -> !read.equals(item.name) && waiting.containsKey(read)))
              .findFirst()
              .orElseThrow(() -> SqlException.unsupported("mutual recursion between WITH items"));
      sorted.add(waiting.remove(next.name));
    }
    return sorted;
  }

  /** Returns the items of a list as they are written. */
  public static List<WithItem> parseInOrder(Tokens tokens) {
    List<WithItem> items = tokens.list(() -> parse(tokens));
    Set<String> names = new HashSet<>();
    for (WithItem item : items) {
      if (!names.add(item.name)) {
        throw new SqlException(
            SqlState.DUPLICATE_ALIAS,
            "WITH query name \"" + item.name + "\" specified more than once");
      }
    }
    return items;
  }

  private static WithItem parse(Tokens tokens) {
    List<Token> start = tokens.rest();
    String name = tokens.name();
    List<String> columns = tokens.optionalNames();
    while (!tokens.at("(")) {
      tokens.next();
    }
    List<Token> bracketed = tokens.consumedBy(tokens::skip);
    List<Token> body = bracketed.subList(1, bracketed.size() - 1);
    return new WithItem(
        name, columns, start.subList(0, start.size() - tokens.rest().size()), body, readBy(body));
  }

  /** The names that a WITH at the very start of a query defines. */
  public static List<String> definedBy(List<Token> query) {
    Tokens tokens = new Tokens(query);
    return tokens.accept("with") ? tokens.list(() -> parse(tokens).name) : List.of();
  }

  public static Set<String> readBy(List<Token> query) {
    NodeFactory nodes = new NodeFactory();
    new QueryGrammar(new Tokens(query), nodes).query();
    return nodes.freeNames();
  }

  public boolean isRecursive() {
    return reads.contains(name);
  }
}
