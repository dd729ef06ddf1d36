package org.geoquilt.sql.statement;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.SequencePosition;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.format.copy.CopyOptions;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.error.SqlException;
import org.geoquilt.plan.Plan;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.tree.TableName;

/** One SQL statement whose syntax is valid. Its names have not been looked up. */
public sealed interface Statement {
  /** A statement that {@code Planner} turns into rows. */
  sealed interface Plannable extends Statement {
    /** The query that yields them. If there are several, it has {@link Query#allTokensOf} them. */
    Query query();
  }

  /** A statement that creates, changes or drops a schema or a relation. */
  sealed interface Definition extends Statement {}

  /** SELECT, VALUES, TABLE or WITH. */
  record Query(List<Token> tokens) implements Plannable {
    public Query {
      tokens = List.copyOf(tokens);
    }

    @Override
    public Query query() {
      return this;
    }

    /** Joins the tokens of several queries, for those who search them. It cannot be parsed. */
    public static Query allTokensOf(List<? extends Plannable> parts) {
      return new Query(parts.stream().flatMap(part -> part.query().tokens.stream()).toList());
    }

    /** The highest n of any {@code $n}. */
    public int parameterCount() {
      return tokens.stream()
          .filter(token -> token.kind() == Token.Kind.PARAMETER)
          .mapToInt(token -> Integer.parseInt(token.text()))
          .max()
          .orElse(0);
    }
  }

  /** A statement that adds, changes or removes rows of one table. */
  sealed interface Change extends Plannable {
    TableName table();

    default Change withoutReturning() {
      return this instanceof Returning returning ? returning.change() : this;
    }
  }

  /**
   * With no columns named, the query fills the table's first ones.
   *
   * @param overriding whether an identity ALWAYS takes the values that it is given
   */
  record Insert(TableName table, List<String> columns, boolean overriding, Query query)
      implements Change {}

  /**
   * The query selects each deleted row's id and columns, once.
   *
   * @param asJoin null without USING; otherwise a query that is valid only if the statement is
   * @param wholeRows whether its plan ends with all the columns of each deleted row
   */
  record Delete(TableName table, Query query, Query asJoin, boolean wholeRows) implements Change {}

  /**
   * INSERT ... ON CONFLICT. If it names neither columns nor a constraint, it handles every key.
   *
   * @param constraint null if none is named
   * @param update null for DO NOTHING. Otherwise it is given the key's columns, and returns an
   *     UPDATE that reads the proposed rows as those of an {@link OverRows}
   * @param idleUpdate the same without the assignments and the condition
   */
  record Upsert(
      Insert insert,
      List<String> keyColumns,
      String constraint,
      Function<List<String>, Update> update,
      Function<List<String>, Update> idleUpdate,
      Query query)
      implements Change {
    @Override
    public TableName table() {
      return insert.table();
    }

    public boolean updates() {
      return update != null;
    }
  }

  /**
   * MERGE, as one statement for each WHEN clause that changes rows. All must read one snapshot.
   *
   * @param choices the queries that decide which rows each action gets
   */
  record Merge(TableName table, List<Change> actions, List<Query> choices, Query query)
      implements Change {
    /** Selects a row's id once for each source row that would update or delete it. */
    public Query changedRowIds() {
      return choices.getFirst();
    }
  }

  /** A change with a RETURNING clause. */
  record Returning(Change change, ReturningList outputs, Query query) implements Change {
    @Override
    public TableName table() {
      return change.table();
    }
  }

  /**
   * The expressions after RETURNING.
   *
   * @param query selects them from the changed table
   * @param ofRows selects them from the rows of an {@link OverRows}
   * @param besideOtherTables whether the change has a FROM or a USING clause
   */
  record ReturningList(Query query, Query ofRows, boolean besideOtherTables) implements Plannable {
    public static SqlException otherTablesUnsupported() {
      return SqlException.unsupported(
          "RETURNING a column that is not the changed table's",
          "Name only columns of that table. For all of them, write its name and then .*");
    }
  }

  /**
   * A part of a statement, in which the table {@link #NAME} means some rows at the gateway.
   *
   * @param initPlans may replace each uncorrelated subquery that is not repeatable
   */
  record OverRows(
      List<Column> columns, List<Batch> rows, Plannable statement, UnaryOperator<Plan> initPlans)
      implements Plannable {
    /** No SQL text can spell this name, since longer names than 63 bytes are truncated. */
    public static final String NAME = "rows".repeat(16);

    public OverRows(List<Column> columns, List<Batch> rows, Plannable statement) {
      this(columns, rows, statement, UnaryOperator.identity());
    }

    public OverRows with(UnaryOperator<Plan> replacement) {
      return new OverRows(columns, rows, statement, replacement);
    }

    @Override
    public Query query() {
      return statement.query();
    }
  }

  record CreateSequence(TableName name, boolean ifNotExists, SequenceClauses clauses)
      implements Definition {}

  /**
   * CREATE FUNCTION.
   *
   * @param name has the function's signature as its name
   * @param restored whether it comes from a backup, in which a body may name what comes later
   */
  record CreateFunction(TableName name, boolean orReplace, String definition, boolean restored)
      implements Definition {}

  record AlterSequence(TableName name, boolean ifExists, SequenceClauses clauses)
      implements Definition {}

  /**
   * The query selects each row's id, its columns, and then the new values of these columns.
   *
   * @param joined whether it may select a row more than once
   */
  record Update(TableName table, List<String> columns, Query query, boolean joined)
      implements Change {}

  /** The columns, if any, rename the query's first ones. */
  record CreateTableAs(
      TableName table, boolean ifNotExists, List<String> columns, Query query, boolean withData)
      implements Plannable, Definition {}

  /**
   * COPY TO STDOUT. A table is given as the query that selects it.
   *
   * @param wholeTable its name if no column was named; otherwise null
   */
  record CopyTo(Query query, TableName wholeTable, CopyOptions options) implements Plannable {}

  /** COPY FROM STDIN. No columns means all. */
  record CopyFrom(TableName table, List<String> columns, CopyOptions options)
      implements Statement {}

  /** A step of a restore. It puts back what was stored, and does not judge it by today's rules. */
  sealed interface Restoration extends Statement {}

  /** Creates a schema, a sequence or a function, or gives a relation its owner. */
  record RestoreDefinition(Definition definition) implements Restoration {}

  /** The map is as for {@link CreateTable}. */
  record RestoreTable(TableName table, Table definition, Map<String, SequenceClauses> identities)
      implements Restoration {}

  /** Sets a sequence that the same restore has made. */
  record RestorePosition(TableName sequence, SequencePosition position) implements Restoration {}

  /** Gives a sequence that the same restore has made to the column with this dotted name. */
  record RestoreOwner(TableName sequence, List<String> column) implements Restoration {}

  /**
   * A materialised one has yet to be filled.
   *
   * @param columns null if the backup has only their names, so that the query must tell
   */
  record RestoreView(CreateTableAs rows, boolean materialised, List<Column> columns)
      implements Restoration {}

  /**
   * COPY FROM STDIN in the format of backups.
   *
   * @param positions if present, a line has the row's place in the table's order, which is less
   *     than this, and then all its columns. Otherwise it has those that are not generated
   */
  record RestoreRows(TableName table, OptionalLong positions, CopyOptions options)
      implements Restoration {}

  record Explain(Plannable statement, boolean analyze, boolean json) implements Statement {}

  /** The map has the clauses of each identity column's sequence, by the name of the column. */
  record CreateTable(
      TableName table,
      boolean ifNotExists,
      List<Column> columns,
      List<TableRule> rules,
      Map<String, SequenceClauses> identities,
      Map<Protection.Option, Boolean> options)
      implements Definition {}

  /** Without {@code withRules}, only the columns are copied. */
  record CreateTableLike(TableName table, boolean ifNotExists, TableName model, boolean withRules)
      implements Definition {}

  record CreateView(
      CreateTableAs rows,
      boolean orReplace,
      boolean materialised,
      Map<Protection.Option, Boolean> options)
      implements Definition {}

  record Refresh(TableName view) implements Definition {}

  /**
   * COMMENT ON a relation or its column. An empty text removes it.
   *
   * @param kind null if any table or view will do
   * @param column empty for the relation itself
   */
  record Comment(RelationKind kind, TableName table, String column, String text)
      implements Definition {}

  /** What it creates lasts until the session ends. */
  record Temporary(Definition creation) implements Definition {}

  /** The answer is null unless it was written as the call of a function. */
  record AlterTable(
      String tag,
      TableName table,
      boolean ifExists,
      List<Consumer<TableDefinitionEditor>> changes,
      Answer answer)
      implements Definition {}

  /** A result of one text value. The warning that comes with it may be null. */
  record Answer(String heading, String text, String warning) {
    public Answer(String heading, String text) {
      this(heading, text, null);
    }

    public List<Column> columns() {
      return List.of(new Column(heading, Type.TEXT));
    }
  }

  record Drop(RelationKind kind, List<TableName> names, boolean ifExists, boolean cascade)
      implements Definition {}

  /**
   * PostGIS's function, which drops a table if it is called at all.
   *
   * @param calls counts the rows for which it is called
   */
  record DropGeometryTable(Drop drop, Query calls, Answer answer) implements Definition {}

  /** The index has an empty name if none was given. */
  record CreateIndex(TableName table, TableRule.Indexed index, boolean ifNotExists)
      implements Definition {}

  /**
   * RENAME TO or SET SCHEMA, of any kind of relation. With neither, the statement changes something
   * that means nothing here, and only requires the relation to exist.
   *
   * @param kind as it follows ALTER
   * @param newName null to keep the name
   * @param newSchema null to keep the schema
   */
  record AlterRelation(
      RelationKind kind, TableName name, boolean ifExists, String newName, String newSchema)
      implements Definition {}

  /** A statement that creates, changes or drops a schema. */
  sealed interface SchemaChange extends Definition {}

  /** The owner is null without AUTHORIZATION, and the name is null if it is the owner's. */
  record CreateSchema(String name, boolean ifNotExists, String owner) implements SchemaChange {}

  record ChangeRights(String tag, RightsChange change) implements Definition {}

  /** Without a new name it only requires the schema to exist. */
  record AlterSchema(String tag, String name, String newName) implements SchemaChange {}

  record DropSchema(List<String> names, boolean ifExists, boolean cascade)
      implements SchemaChange {}

  record Truncate(List<TableName> tables, boolean restart) implements Statement {}

  /**
   * SET, or RESET when the value is null.
   *
   * @param name in lower case; "all" for RESET ALL
   * @param value a list is joined by ", "
   * @param local whether it lasts only until the transaction ends
   */
  record Set(String name, String value, boolean local) implements Statement {}

  /** The name is in lower case; "all" for SHOW ALL. */
  record Show(String name) implements Statement {}

  /** Its modes are given as the settings that they stand for. */
  record Begin(List<Set> modes) implements Statement {}

  /** SET TRANSACTION, SET SESSION CHARACTERISTICS or SET SESSION AUTHORIZATION DEFAULT. */
  record SetModes(List<Set> modes) implements Statement {}

  /** SET TRANSACTION SNAPSHOT. */
  record ImportSnapshot(String name) implements Statement {}

  record Commit() implements Statement {}

  record Rollback() implements Statement {}

  record Savepoint(String name) implements Statement {}

  record Release(String savepoint) implements Statement {}

  record RollbackTo(String savepoint) implements Statement {}

  /** A procedure by its dotted name, such as {@code system.drain}, with literal arguments. */
  record Call(String procedure, List<String> arguments) implements Statement {}

  record Declare(String cursor, boolean binary, boolean scrolls, boolean withHold, Query query)
      implements Plannable {}

  /** FETCH or MOVE, forwards, or to the row whose number is the count. ALL is Long.MAX_VALUE. */
  record Fetch(String cursor, long count, boolean absolute, boolean move) implements Statement {}

  /** The cursor is null for CLOSE ALL. */
  record Close(String cursor) implements Statement {}

  /**
   * PREPARE and EXECUTE. They share their names with the protocol's statements, which runs them.
   */
  sealed interface OfProtocol extends Statement {}

  /** The types are those declared for the first parameters, and the text is that of the body. */
  record Prepare(String name, List<Type> types, Statement body, String text)
      implements OfProtocol {}

  /** Each argument is the SQL of an expression. */
  record Execute(String name, List<String> arguments) implements OfProtocol {}

  /** The name is null for DEALLOCATE ALL. */
  record Deallocate(String name) implements Statement {}

  record DiscardAll() implements Statement {}

  record DiscardTemp() implements Statement {}

  record DiscardSequences() implements Statement {}

  /** A statement that changes users. It names roles as a {@link RightsChange} does. */
  sealed interface UserManagement extends Statement {}

  /**
   * CREATE or ALTER, of a USER or a ROLE.
   *
   * @param password null to leave it as it is, and empty for {@code PASSWORD NULL}
   * @param login null to leave it as it is
   * @param roles granted besides
   * @param connectionLimit null to leave it as it is
   * @param noSuperuser whether it takes the role administrator away
   * @param noCreateRole whether it says that the user may not manage others
   * @param inherit null to leave it as it is
   * @param bypassRowSecurity null to leave it as it is
   */
  record DefineUser(
      String name,
      boolean isNew,
      String password,
      Boolean login,
      List<String> roles,
      Integer connectionLimit,
      boolean noSuperuser,
      boolean noCreateRole,
      Boolean inherit,
      Boolean bypassRowSecurity)
      implements UserManagement {
    @Override
    public String toString() {
      return "the definition of " + name;
    }
  }

  /**
   * ALTER ROLE ... SET or RESET.
   *
   * @param role null for ALL
   */
  record SetForRole(String role, Set change) implements UserManagement {}

  record DropUsers(List<String> names, boolean ifExists) implements UserManagement {}

  record Grant(List<String> roles, List<String> users) implements UserManagement {}

  record Revoke(List<String> roles, List<String> users) implements UserManagement {}

  /**
   * A statement that has nothing to do here, such as VACUUM.
   *
   * @param tag the command tag to answer with
   * @param tables those that it names, which should exist
   */
  record NoOp(String tag, List<TableName> tables) implements Statement {
    /** The tag of the only one that names tables and does not count as a write. */
    public static final String LOCK = "LOCK TABLE";
  }
}
