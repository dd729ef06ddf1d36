package org.geoquilt.session.ddl;

import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.catalog.AccessControlList;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.ObjectClass;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.RelationIdentity;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.parser.FunctionDefinition;
import org.geoquilt.sql.planner.DescribingEnvironment;
import org.geoquilt.sql.planner.FunctionCheck;
import org.geoquilt.sql.planner.FunctionText;
import org.geoquilt.sql.planner.Planner;
import org.geoquilt.sql.planner.ShadowedCalls;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.CallSite;

/** CREATE [OR REPLACE] FUNCTION. A function is dropped and granted as any relation is. */
record FunctionStatements(StatementContext context) {
  private static final String COMMAND = "CREATE FUNCTION";
  private static final int MAX_CHARACTERS = 1 << 16;

  StatementResult create(Statement.CreateFunction create) {
    Load load = context.transaction().load(COMMAND);
    if (context.names().creationSchema(create.name()).isEmpty()) {
      throw SqlException.unsupported("a temporary function");
    } else if (create.definition().length() > MAX_CHARACTERS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a function can have at most " + MAX_CHARACTERS + " characters");
    }
    UserFunction function =
        create.restored()
            ? declared(create)
            : ShadowedCalls.created(declared(create), context.snapshot().namespace());
    if (!create.restored() && CallSite.isBuiltIn(function.bareName())) {
      throw SqlException.unsupported("overloading the built-in function " + function.bareName());
    }
    requireNoRival(function);
    context.transaction().keep(create.definition().length());
    List<UserFunction> restoredCallers = new ArrayList<>();
    Namespace before = context.snapshot().namespace();
    for (UserFunction caller : ShadowedCalls.callersOf(function, before)) {
      if (create.restored() && !isCommitted(caller)) {
        restoredCallers.add(FunctionText.current(caller, before));
      } else if (caller.sources().isEmpty() && isValid(caller)) {
        load.ddl().put(ShadowedCalls.sparing(caller, function, before));
      }
    }
    store(function, create.restored(), load);
    // A backup lists a replaced function before one that only its later body calls.
    restoredCallers.forEach(
        caller -> store(caller.withDefinition(caller.definition(), List.of()), true, load));
    requireWorkingUsers(function);
    return new StatementResult.Done(COMMAND);
  }

  private boolean isCommitted(UserFunction function) {
    return context
        .transaction()
        .pin()
        .orElseThrow()
        .snapshot()
        .namespace()
        .relation(function.oid())
        .isPresent();
  }

  private boolean isValid(UserFunction function) {
    try {
      FunctionCheck.requireValid(function, context);
      return true;
    } catch (SqlException invalid) {
      if (!invalid.blamesStatement()) {
        throw invalid;
      }
      return false;
    }
  }

  private void store(UserFunction function, boolean isRestored, Load load) {
    load.ddl().put(function);
    try {
      UserFunction meant =
          isRestored ? ShadowedCalls.restored(function, context.snapshot().namespace()) : function;
      FunctionCheck.requireValid(meant, context);
      load.ddl().put(FunctionText.bind(meant, context));
    } catch (SqlException invalid) {
      // A dump may make a function before what it names. Such a body is then not bound.
      if (!invalid.blamesStatement()
          || !(isRestored
              || context.setting("check_function_bodies").matches("(?i)off|false|no|0"))) {
        throw invalid;
      }
    }
  }

  /** Fails if a view or a policy that leads to a replaced function cannot use its new body. */
  private void requireWorkingUsers(UserFunction function) {
    Namespace namespace = context.snapshot().namespace();
    Traverser<Relation> callers =
        Traverser.forGraph(
            used -> used instanceof UserFunction ? namespace.dependents(used.oid()) : List.of());
    for (Table user : Iterables.filter(callers.breadthFirst(function), Table.class)) {
      if (user.view().isPresent()) {
        Planner.requireWorking(user, new DescribingEnvironment(context));
      } else {
        FunctionCheck.requireUsableInPolicy(function, context);
      }
    }
  }

  /**
   * As in PostgreSQL, everybody may call a new function, and one that is replaced keeps its rights
   * and comment.
   */
  private UserFunction declared(Statement.CreateFunction create) {
    Schema schema = context.creationSchema(create.name(), false);
    String signature = create.name().name();
    if (context.snapshot().namespace().relation(schema.oid(), signature).orElse(null)
        instanceof UserFunction old) {
      checkCanReplace(old, create);
      return old.withIdentity(context.rights().current(old).identity())
          .withDefinition(create.definition(), List.of());
    }
    RelationIdentity identity = context.newIdentity(ObjectClass.FUNCTION, schema, signature);

    return new UserFunction(
        identity.withProtection(
            identity
                .protection()
                .withGrants(
                    AccessControlList.grant(
                        identity.protection().grants(), UserFunction.PUBLIC_EXECUTE))),
        create.definition());
  }

  /** A call is given its defaults before its arguments have types, so their number must decide. */
  private void requireNoRival(UserFunction function) {
    FunctionDefinition own = FunctionDefinition.of(function);
    for (UserFunction other :
        context.snapshot().namespace().functions(function.schema(), function.bareName())) {
      FunctionDefinition rival = FunctionDefinition.of(other);
      if (other.oid() != function.oid()
          && !(own.defaults().isEmpty() && rival.defaults().isEmpty())
          && own.arity().isConnected(rival.arity())) {
        throw SqlException.unsupported(
            "an overload that by a default takes as many arguments as " + other.name());
      }
    }
  }

  /** The body runs with its callers' rights, so not even a loader may replace another's. */
  private void checkCanReplace(UserFunction old, Statement.CreateFunction create) {
    if (!create.orReplace()) {
      throw new SqlException(
          SqlState.DUPLICATE_FUNCTION, "function " + old.name() + " already exists");
    }
    UserFunction current = context.rights().current(old);
    context.rights().require(authority -> authority.checkOwns(current));
    if (!result(old).equals(result(new UserFunction(old.identity(), create.definition())))) {
      throw new SqlException(
          SqlState.INVALID_FUNCTION_DEFINITION,
          "cannot change return type of existing function",
          "Use DROP FUNCTION first.",
          null);
    }
  }

  private static List<Object> result(UserFunction function) {
    FunctionDefinition definition = FunctionDefinition.of(function);
    return Arrays.asList(definition.returnsSet(), definition.results(), definition.rowsOf());
  }
}
