package org.geoquilt.sql.parser;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.catalog.Grant;
import org.geoquilt.catalog.Policy;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Column;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;

/** Keeps the conditions of a table's policies true to the names of that table and its columns. */
public final class PolicyText {
  private PolicyText() {}

  /**
   * Returns the altered table, with policies that fit it. Fails if a column that a policy may read
   * is dropped or retyped, or if a new name could change what a policy means.
   */
  public static Table following(Table table, Table altered) {
    Protection protection = table.protection();
    return altered.withIdentity(
        altered
            .identity()
            .withProtection(
                protection
                    .withPolicies(
                        protection.policies().stream()
                            .map(policy -> following(policy, table, altered))
                            .toList())
                    .withGrants(
                        protection.grants().stream()
                            .filter(
                                grant ->
                                    grant.column() == Grant.WHOLE
                                        || altered.column(grant.column()).isPresent())
                            .toList())));
  }

  private static Policy following(Policy policy, Table table, Table altered) {
    Policy result =
        table.name().equals(altered.name())
            ? policy
            : policy.mapConditions(
                text -> withTableRenamed(policy, text, table.name(), altered.name()));
    for (Column column : table.columns()) {
      if (Stream.of(policy.using(), policy.check())
          .noneMatch(text -> !text.isEmpty() && ColumnReferences.reads(text, column.name()))) {
        continue;
      }
      Column now =
          altered
              .column(table.columnId(column.name()))
              .orElseThrow(
                  () ->
                      new SqlException(
                          SqlState.DEPENDENT_OBJECTS,
                          "cannot drop column %s of table %s because policy %s depends on it"
                              .formatted(column.name(), table.name(), policy.name())));
      if (now.type() != column.type() || !now.modifiers().equals(column.modifiers())) {
        throw SqlException.unsupported("altering the type of a column that a policy uses");
      } else if (!now.name().equals(column.name())) {
        if (hasSubquery(policy)) {
          throw ambiguousRename(policy);
        }
        result =
            result.mapConditions(text -> ColumnReferences.renamed(text, column.name(), now.name()));
      }
    }
    return result;
  }

  private static boolean hasSubquery(Policy policy) {
    return Lexer.tokens(policy.using() + " " + policy.check()).stream()
        .anyMatch(token -> token.is("select"));
  }

  private static String withTableRenamed(Policy policy, String condition, String from, String to) {
    List<Token> tokens = new ArrayList<>(Lexer.tokens(condition));
    List<Integer> qualifiers =
        IntStream.range(0, tokens.size() - 1)
            .filter(at -> tokens.get(at).names(from) && tokens.get(at + 1).is("."))
            .boxed()
            .toList();
    long mentions = tokens.stream().filter(token -> token.names(from) || token.names(to)).count();
    if (!qualifiers.isEmpty() && mentions > qualifiers.size() && hasSubquery(policy)) {
      throw ambiguousRename(policy);
    }
    qualifiers.forEach(at -> tokens.set(at, new Token(Token.Kind.QUOTED_NAME, to)));
    return Token.written(tokens);
  }

  private static SqlException ambiguousRename(Policy policy) {
    return SqlException.unsupported(
        "renaming what a policy with a subquery names",
        "Drop the policy \"%s\" and create it again, in one transaction.".formatted(policy.name()));
  }
}
