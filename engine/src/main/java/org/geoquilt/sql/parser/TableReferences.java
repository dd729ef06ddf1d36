package org.geoquilt.sql.parser;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.TableName;
import org.geoquilt.sql.tree.TableReference;

/** Dependency analysis of a query: where it names tables, and which of their columns it may use. */
public final class TableReferences {
  private final List<Token> query;
  private final NodeFactory nodes = new NodeFactory();

  public TableReferences(List<Token> query) {
    this.query = query;
    new QueryGrammar(new Tokens(query), nodes).query();
  }

  /** The different names of tables and views in a query. */
  public static List<TableName> namesIn(List<Token> query) {
    return new TableReferences(query).all().stream().map(TableReference::name).distinct().toList();
  }

  /** In the order of the text, without those that mean a WITH query. */
  public List<TableReference> all() {
    List<TableReference> references = new ArrayList<>(nodes.references());
    Tokens tokens = new Tokens(query);
    if (tokens.accept("with", "recursive")) {
      for (WithItem item : WithItem.parseAll(tokens)) {
        references.removeIf(each -> each.name().equals(new TableName(null, item.name())));
      }
    }
    return references;
  }

  /** False only if the query is sure to mean the same whether or not a table has these columns. */
  public boolean mayUse(Collection<String> columns) {
    return mayUseAsColumns(columns)
        || (!columns.isEmpty()
            && nodes.references().stream().anyMatch(table -> mayTakeWholeRows(table, List.of())));
  }

  /** Whether it may use one of them by its name, by a star, or by a list of new names. */
  public boolean mayUseAsColumns(Collection<String> columns) {
    return !columns.isEmpty()
        && (nodes.takesAllColumns()
            || nodes.references().stream().anyMatch(TableReference::renamesColumns)
            || query.stream().anyMatch(token -> columns.stream().anyMatch(token::names)));
  }

  /**
   * Whether it may take a row of that table as one value, as {@code row_to_json(t)} does.
   *
   * @param columns any that the table is known to have, since a name means a column first
   */
  public boolean mayTakeWholeRows(TableReference table, List<String> columns) {
    boolean meansColumn = columns.contains(table.label()) && !table.renamesColumns();
    return (!meansColumn
            && nodes.columnPositions().stream().anyMatch(at -> query.get(at).names(table.label())))
        || starsAsValues().contains(table.label());
  }

  /** The qualifiers of the stars that stand within an expression, as in {@code to_json(t.*)}. */
  private Set<String> starsAsValues() {
    Set<String> qualifiers = new HashSet<>();
    Deque<Boolean> inExpression = new ArrayDeque<>(List.of(false));
    for (Tokens tokens = new Tokens(query); !tokens.atEnd(); tokens.next()) {
      if (tokens.at("(")) {
        inExpression.push(true);
      } else if (tokens.at(")")) {
        inExpression.pop();
      } else if (tokens.at("select")) {
        inExpression.pop();
        inExpression.push(false);
      } else if (tokens.peek(1).is(".")
          && tokens.peek(2).is("*")
          && (inExpression.peek() || tokens.peek(3).is("::"))) {
        qualifiers.add(tokens.peek().text());
      }
    }
    return qualifiers;
  }
}
