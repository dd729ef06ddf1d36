package org.geoquilt.sql.planner;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlNode;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.analyzer.RelationalAlgebra;
import org.geoquilt.sql.analyzer.SourceTable;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.parser.QueryGrammar;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.TableName;

/**
 * A plan cache for the costliest step of planning, from a query's tokens to Calcite's algebra.
 * Queries that differ only in their literals or parameters share an entry. Thread-safe.
 *
 * <p>Nothing here is ever invalidated. The algebra is untyped, and depends only on the tokens and
 * on the columns and keys of the tables that they name. Each statement looks those tables up anew,
 * and uses an entry only if they are equal. Rights, policies, types, constant folding and all of
 * the optimiser's choices come later, and are worked out for each statement.
 */
final class AlgebraCache {

  static final AlgebraCache SHARED = new AlgebraCache(Runtime.getRuntime().maxMemory() / 16);

  /** Texts of one shape may differ in their tables, or in which of their literals are equal. */
  private static final int MOST_VARIANTS = 8;

  private static final int MOST_TOKENS = 8192;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final Token ANY_NUMBER = new Token(Token.Kind.NUMBER, "");
  private static final Token ANY_STRING = new Token(Token.Kind.STRING, "");

  /** The query of an UPDATE ranks its parameters in another order. */
  private record Shape(List<Token> tokens, boolean updates) {}

  /** The bytes are those of the text and all that its analysis allocated: more than it retains. */
  private record Analysis(
      List<Token> tokens,
      NodeFactory nodes,
      Map<TableName, SourceTable> tables,
      RelationalAlgebra algebra,
      long bytes) {}

  private final Cache<Shape, List<Analysis>> entries;
  private final long largestEntry;
  private final LongAdder hits = new LongAdder();

  AlgebraCache(long bytes) {
    largestEntry = Math.min(bytes, Integer.MAX_VALUE) / MOST_VARIANTS;
    entries =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(bytes)
            .weigher(
                (Shape _, List<Analysis> variants) ->
                    (int) variants.stream().mapToLong(Analysis::bytes).sum())
            .build();
  }

  /**
   * The algebra of a query. The bindings are told the values of its literals.
   *
   * @param lookUp finds the tables that a parsed query names, as they are now
   */
  RelationalAlgebra algebra(
      List<Token> tokens,
      boolean updates,
      StatementBindings bindings,
      Function<NodeFactory, Map<TableName, SourceTable>> lookUp) {
    if (tokens.size() > MOST_TOKENS) {
      return analyse(tokens, updates, bindings, lookUp).algebra;
    }
    Shape shape = new Shape(tokens.stream().map(AlgebraCache::blanked).toList(), updates);
    List<Analysis> variants = Objects.requireNonNullElse(entries.getIfPresent(shape), List.of());
    for (Analysis kept : variants) {
      var values = kept.nodes.literals().valuesIn(tokens, kept.tokens);
      if (values.isPresent()
          && lookUp.apply(kept.nodes).equals(kept.tables)
          && bindings.bindLiterals(kept.nodes.literals(), values.get())) {
        hits.increment();
        return kept.algebra;
      }
    }
    Analysis fresh = analyse(tokens, updates, bindings, lookUp);
    // An unread WITH query is converted on demand, by a validator that threads cannot share.
    if (fresh.algebra.unread().isEmpty() && fresh.bytes <= largestEntry) {
      entries.put(
          shape, Stream.concat(Stream.of(fresh), variants.stream()).limit(MOST_VARIANTS).toList());
    }
    return fresh.algebra;
  }

  void clear() {
    entries.invalidateAll();
  }

  long hits() {
    return hits.sum();
  }

  private static Analysis analyse(
      List<Token> tokens,
      boolean updates,
      StatementBindings bindings,
      Function<NodeFactory, Map<TableName, SourceTable>> lookUp) {
    long before = THREADS.getCurrentThreadAllocatedBytes();
    NodeFactory nodes = new NodeFactory();
    if (isPlainValues(tokens)) {
      nodes.literals().keepApart();
    }
    SqlNode tree = new QueryGrammar(new Tokens(tokens), nodes).query();
    if (updates) {
      nodes.parameters().postponeOutermostList();
    }
    Map<TableName, SourceTable> tables = lookUp.apply(nodes);
    RelationalAlgebra algebra;
    try {
      algebra = RelationalAlgebra.of(tree, nodes, tables);
    } catch (SqlException error) {
      if (error.state() == SqlState.UNDEFINED_COLUMN) {
        nodes.calls().values().forEach(call -> bindings.functions().requireKnownIfInFrom(call));
      }
      throw error;
    }
    bindings.bindLiterals(nodes.literals(), Map.of());
    long text = tokens.stream().mapToLong(token -> 2L * token.text().length()).sum();
    // A virtual thread has no such counter, and what cannot be weighed is not kept.
    long bytes =
        before < 0 ? Long.MAX_VALUE : THREADS.getCurrentThreadAllocatedBytes() - before + text;
    return new Analysis(List.copyOf(tokens), nodes, tables, algebra, bytes);
  }

  private static boolean isPlainValues(List<Token> tokens) {
    return !tokens.isEmpty()
        && tokens.getFirst().is("values")
        && tokens.stream().noneMatch(each -> each.is("select") || each.is("by"));
  }

  private static Token blanked(Token token) {
    return switch (token.kind()) {
      case NUMBER -> ANY_NUMBER;
      case STRING -> ANY_STRING;
      case WORD, QUOTED_NAME, PARAMETER, OPERATOR, PUNCTUATION, END -> token;
    };
  }
}
