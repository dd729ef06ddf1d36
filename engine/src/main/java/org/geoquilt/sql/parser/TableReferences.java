package org.geoquilt.sql.parser;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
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
    return !columns.isEmpty()
        && (usesUnnamedColumns()
            || query.stream().anyMatch(token -> columns.stream().anyMatch(token::names)));
  }

  /** It does so by a star, by a list of new names for the first columns, or as a whole row. */
  private boolean usesUnnamedColumns() {
    return nodes.takesAllColumns()
        || nodes.references().stream()
            .anyMatch(
                table ->
                    table.renamesColumns()
                        || nodes.columnPositions().stream()
                            .anyMatch(at -> query.get(at).names(table.label())));
  }
}
