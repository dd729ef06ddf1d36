package org.geoquilt.sql.parser;

import com.google.common.base.Joiner;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.statement.Statement;

/**
 * The grammar of MERGE. Each WHEN clause is rewritten as an UPDATE, a DELETE or an INSERT of the
 * rows for which it is the first clause that applies.
 */
final class MergeGrammar {
  /**
   * The WHEN MATCHED clauses, or the WHEN NOT MATCHED clauses, that have been parsed so far. They
   * are numbered from 1.
   */
  private static final class Clauses {
    private final QueryText cases = new QueryText();
    private int count;
    private boolean exhaustive;

    /** Parses a clause's condition, if it has one, and the THEN after it. */
    void parseCondition(Tokens tokens) {
      if (exhaustive) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR,
            "unreachable WHEN clause specified after unconditional WHEN clause");
      } else if (++count > MAX_CLAUSES) {
        throw new SqlException(
            SqlState.STATEMENT_TOO_COMPLEX,
            "MERGE has more than " + MAX_CLAUSES + " WHEN clauses of one kind");
      }
      exhaustive = !tokens.accept("and");
      cases.sql("WHEN").tokens(exhaustive ? Lexer.tokens("true") : DmlGrammar.expression(tokens));
      cases.sql("THEN " + count);
      tokens.expect("then");
    }

    /** Returns a further term of WHERE: that the first clause which applies is among these. */
    QueryText chooses(List<Integer> numbers) {
      return count == 1 && exhaustive
          ? new QueryText()
          : new QueryText()
              .sql("AND CASE")
              .append(cases)
              .sql("END IN (" + Joiner.on(',').join(numbers) + ")");
    }

    QueryText choosesLast() {
      return chooses(List.of(count));
    }
  }

  private static final int MAX_CLAUSES = 32;

  private final List<Token> with;
  private final Tokens tokens;
  private final ChangeTarget target;
  private final List<Token> source;
  private final List<Token> joinCondition;
  private final Clauses matched = new Clauses();
  private final Clauses unmatched = new Clauses();
  private final List<Statement.Change> actions = new ArrayList<>();

  /** The numbers of the WHEN MATCHED clauses that change their row. No clause has the number 0. */
  private final List<Integer> changing = new ArrayList<>(List.of(0));

  private MergeGrammar(List<Token> with, Tokens tokens) {
    this.with = with;
    this.tokens = tokens;
    tokens.expect("merge", "into");
    target = ChangeTarget.parse(tokens, "using");
    tokens.expect("using");
    source = Stream.generate(tokens::next).limit(sourceLength(tokens)).toList();
    tokens.expect("on");
    joinCondition = DmlGrammar.expression(tokens);
  }

  static Statement.Merge parse(List<Token> with, Tokens tokens) {
    return new MergeGrammar(with, tokens).clauses();
  }

  /** The source may be a join, so it ends at the last ON that is outside all brackets. */
  private static int sourceLength(Tokens tokens) {
    int length = 0;
    for (int at = 1; tokens.peek(at).kind() != Token.Kind.END; at++) {
      if (tokens.peek(at - 1).is("(")) {
        at = tokens.pastBrackets(at - 1);
      }
      if (tokens.peek(at).is("on") && !tokens.peek(at - 1).is(".")) {
        length = at;
      }
    }
    return length;
  }

  private Statement.Merge clauses() {
    do {
      tokens.expect("when");
      if (tokens.accept("matched")) {
        matchedClause();
      } else {
        tokens.expect("not", "matched");
        tokens.refuse("by", "source");
        tokens.accept("by", "target");
        unmatchedClause();
      }
    } while (tokens.at("when"));
    if (tokens.at("returning")) {
      throw SqlException.unsupported("RETURNING in MERGE");
    }
    QueryText changedRows =
        new QueryText()
            .tokens(with)
            .append(target.selectRowId())
            .sql("AS id " + target.from())
            .append(join());
    List<Statement.Query> choices = new ArrayList<>();
    choices.add(
        (matched.count == 0 ? changedRows : changedRows.append(matched.chooses(changing))).parse());
    if (unmatched.count > 0) {
      choices.add(unmatchedRows(List.of()));
    }
    return new Statement.Merge(
        target.table(),
        actions,
        choices,
        Statement.Query.allTokensOf(PlanBuilder.<Statement.Plannable>concat(choices, actions)));
  }

  private QueryText join() {
    return new QueryText().sql(",").tokens(source).sql("WHERE (").tokens(joinCondition).sql(")");
  }

  private void matchedClause() {
    matched.parseCondition(tokens);
    if (tokens.accept("do", "nothing")) {
      return;
    }
    changing.add(matched.count);
    QueryText rest = join().append(matched.choosesLast());
    if (tokens.accept("delete")) {
      Statement.Query rows = target.selectRows(with).sql(target.from()).append(rest).parse();
      actions.add(new Statement.Delete(target.table(), rows, null, false));
    } else {
      tokens.expect("update");
      actions.add(Assignments.parse(tokens).update(with, target, rest, false));
    }
  }

  private void unmatchedClause() {
    unmatched.parseCondition(tokens);
    if (tokens.accept("do", "nothing")) {
      return;
    }
    tokens.expect("insert");
    List<String> columns = new ArrayList<>(tokens.optionalNames());
    boolean overriding = tokens.accept("overriding", "system", "value");
    List<List<Token>> values = new ArrayList<>();
    if (!tokens.accept("default", "values")) {
      tokens.expect("values");
      values.addAll(tokens.bracketed(() -> tokens.list(this::valueOrDefault)));
    }
    omitDefaults(columns, values);
    actions.add(new Statement.Insert(target.table(), columns, overriding, unmatchedRows(values)));
  }

  /** Returns no tokens for the word DEFAULT. */
  private List<Token> valueOrDefault() {
    return tokens.accept("default") ? List.of() : DmlGrammar.expression(tokens);
  }

  private static void omitDefaults(List<String> columns, List<List<Token>> values) {
    for (int at = values.size() - 1; at >= 0; at--) {
      if (values.get(at).isEmpty()) {
        if (at >= columns.size()) {
          throw SqlException.unsupported(
              "DEFAULT in MERGE for a column that is not named", "List the columns after INSERT.");
        }
        values.remove(at);
        columns.remove(at);
      }
    }
  }

  /** As in PostgreSQL, the values and the clause's condition see only the source. */
  private Statement.Query unmatchedRows(List<List<Token>> values) {
    QueryText select = new QueryText().tokens(with).sql("SELECT");
    for (int at = 0; at < values.size(); at++) {
      select.sql(at == 0 ? "" : ",").tokens(values.get(at));
    }
    return select
        .sql("FROM")
        .tokens(source)
        .sql("WHERE NOT EXISTS (SELECT " + target.from() + " WHERE")
        .tokens(joinCondition)
        .sql(")")
        .append(unmatched.choosesLast())
        .parse();
  }
}
