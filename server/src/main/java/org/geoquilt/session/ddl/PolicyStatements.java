package org.geoquilt.session.ddl;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.geoquilt.catalog.Policy;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.ViewSource;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.session.statement.Notice;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.parser.TableReferences;
import org.geoquilt.sql.planner.CallBinding;
import org.geoquilt.sql.planner.DescribingEnvironment;
import org.geoquilt.sql.planner.NameEnvironment;
import org.geoquilt.sql.planner.Planner;
import org.geoquilt.sql.planner.PolicyColumns;
import org.geoquilt.sql.planner.TimeLiterals;
import org.geoquilt.sql.planner.ViewText;
import org.geoquilt.sql.statement.RightsChange;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/** CREATE, ALTER and DROP POLICY, and the options that protect a table or a view. */
record PolicyStatements(RightsEditor editor) {
  void run(RightsChange.SetOptions change) {
    editor
        .names()
        .find(change.name(), change.ifExists())
        .ifPresent(
            relation -> {
              if (change.kind() != RelationKind.TABLE) {
                RelationNames.ofKind(change.kind(), relation);
              }
              editor.checkOwns(relation);
              Protection protection = relation.protection();
              for (Map.Entry<Protection.Option, Boolean> option : change.options().entrySet()) {
                checkCanSet(option.getKey(), relation);
                protection = protection.with(option.getKey(), option.getValue());
              }
              editor.store(relation, protection);
            });
  }

  void run(RightsChange.OfPolicy change) {
    boolean ifExists = change instanceof RightsChange.DropPolicy drop && drop.ifExists();
    Optional<Relation> found = editor.names().find(change.table(), ifExists);
    if (found.isEmpty()) {
      return;
    }
    Table table = (Table) RelationNames.ofKind(RelationKind.TABLE, found.get());
    editor.checkOwns(table);
    List<Policy> policies = new ArrayList<>(table.protection().policies());
    switch (change) {
      case RightsChange.CreatePolicy(_, Policy policy) ->
          policies.add(
              bind(policy.mapConditions(text -> validated(text, table)), table, List.of("", "")));
      case RightsChange.AlterPolicy alter -> {
        Policy old = find(alter.name(), table).orElseThrow(() -> missing(alter.name(), table));
        policies.set(policies.indexOf(old), altered(PolicyColumns.named(old, table), alter, table));
      }
      case RightsChange.DropPolicy drop when ifExists && find(drop.name(), table).isEmpty() ->
          editor
              .names()
              .notices()
              .accept(Notice.of(missing(drop.name(), table).getMessage() + ", skipping"));
      case RightsChange.DropPolicy drop ->
          policies.remove(find(drop.name(), table).orElseThrow(() -> missing(drop.name(), table)));
    }
    if (policies.stream().map(Policy::name).distinct().count() < policies.size()) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT,
          "table \"" + table.name() + "\" already has a policy of that name");
    }
    editor.store(table, table.protection().withPolicies(policies));
  }

  private static void checkCanSet(Protection.Option option, Relation relation) {
    RelationNames.ofKind(
        switch (option) {
          case ROW_SECURITY, FORCE_ROW_SECURITY -> RelationKind.TABLE;
          case SECURITY_BARRIER, SECURITY_INVOKER -> RelationKind.VIEW;
          case AUDIT_READS -> relation instanceof Table ? relation.kind() : RelationKind.TABLE;
        },
        relation);
  }

  private static Optional<Policy> find(String name, Table table) {
    return table.protection().policies().stream()
        .filter(each -> each.name().equals(name))
        .findAny();
  }

  private static SqlException missing(String name, Table table) {
    return new SqlException(
        SqlState.UNDEFINED_OBJECT,
        "policy \"%s\" for table \"%s\" does not exist".formatted(name, table.name()));
  }

  private Policy altered(Policy old, RightsChange.AlterPolicy alter, Table table) {
    boolean keepsUsing = alter.using().isEmpty();
    boolean keepsCheck = alter.check().isEmpty();
    List<String> kept = List.of(keepsUsing ? old.using() : "", keepsCheck ? old.check() : "");

    return bind(
        new Policy(
            alter.newName().isEmpty() ? old.name() : alter.newName(),
            old.command(),
            old.permissive(),
            alter.roles().isEmpty() ? old.roles() : alter.roles(),
            keepsUsing ? old.using() : validated(alter.using(), table),
            keepsCheck ? old.check() : validated(alter.check(), table),
            kept.stream()
                .flatMap(text -> ViewText.sourcesNamedBy(old.viewOf(text)).stream())
                .toList()),
        table,
        kept);
  }

  /**
   * Resolves the policy's roles, and the names in those conditions that are not kept as they were.
   * The list has USING and WITH CHECK, each empty unless it is kept.
   */
  private Policy bind(Policy policy, Table table, List<String> kept) {
    if (policy.command() == Policy.Command.INSERT && !policy.using().isEmpty()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "only WITH CHECK expression allowed for INSERT");
    } else if (Set.of(Policy.Command.SELECT, Policy.Command.DELETE).contains(policy.command())
        && !policy.check().isEmpty()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "WITH CHECK cannot be applied to SELECT or DELETE");
    }
    Map<TableName, ViewSource> sources = new LinkedHashMap<>();
    Statement.Query query =
        new Statement.Query(
            selecting(
                List.of(
                    kept.getFirst().isEmpty() ? policy.using() : "",
                    kept.getLast().isEmpty() ? policy.check() : "")));
    StatementContext context = editor.context();
    List<Token> from = Lexer.tokens("FROM " + context.names().qualifiedName(table));
    List<ViewSource> added =
        CallBinding.withoutUncalled(
            ViewText.bind(query, context),
            new Statement.Query(PlanBuilder.concat(query.tokens(), from)),
            context);
    for (ViewSource source : Iterables.concat(policy.sources(), added)) {
      Relation used = editor.namespace().relation(source.oid()).orElseThrow();
      if (used instanceof Sequence
          || (editor.namespace().isTemporary(used) && !editor.namespace().isTemporary(table))) {
        throw SqlException.unsupported("a policy that uses a sequence or a temporary table");
      }
      sources.merge(
          new TableName(source.schema(), source.name()),
          source,
          (earlier, later) -> rebound(earlier, later, kept));
    }
    Policy named =
        new Policy(
            policy.name(),
            policy.command(),
            policy.permissive(),
            editor.grantees(policy.roles()),
            policy.using(),
            policy.check(),
            List.copyOf(sources.values()));
    return PolicyColumns.bind(named, table, editor.context());
  }

  /** Both conditions share their sources, so the one that is kept must fit a name's new meaning. */
  private ViewSource rebound(ViewSource earlier, ViewSource later, List<String> kept) {
    if (earlier.equals(later)) {
      return later;
    }
    TableReferences keptText = new TableReferences(selecting(kept));
    if (earlier.oid() != later.oid()
        || editor
            .namespace()
            .table(later.oid())
            .filter(table -> keptText.mayUse(ViewText.changedNames(earlier, table)))
            .isPresent()) {
      throw SqlException.unsupported(
          "altering one condition of a policy after \"" + later.name() + "\" has changed",
          "Give both USING and WITH CHECK.");
    }
    return later;
  }

  /**
   * Fails unless it is a condition on the table's rows. Returns it with its times made absolute.
   */
  private String validated(String condition, Table table) {
    StatementContext context = editor.context();
    List<Token> start =
        Lexer.tokens("SELECT 1 FROM %s WHERE".formatted(context.names().qualifiedName(table)));
    Statement.Query query = new Statement.Query(PlanBuilder.concat(start, Lexer.tokens(condition)));
    if (query.parameterCount() > 0) {
      throw new SqlException(SqlState.UNDEFINED_PARAMETER, "a policy cannot have parameters");
    }
    NameEnvironment anySession = new DescribingEnvironment(context);
    Planner.describe(query, anySession, List.of());
    List<Token> fixed =
        Lexer.tokens(TimeLiterals.ofView(CallBinding.withCasts(query, context), anySession));
    return Token.written(fixed.subList(start.size(), fixed.size()));
  }

  private static List<Token> selecting(List<String> conditions) {
    return Lexer.tokens(
        "SELECT " + String.join(", ", Iterables.filter(conditions, text -> !text.isEmpty())));
  }
}
