package org.geoquilt.sql.statement;

import java.util.List;
import java.util.Optional;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;

/**
 * The subcommands of CREATE TABLE and ALTER TABLE. Each changes a table's definition and no rows,
 * and throws if the change is invalid. Values and conditions are SQL text.
 */
public interface TableDefinitionEditor {

  boolean has(String column);

  void add(Column column);

  void drop(String column);

  void rename(String column, String other);

  /** The source is the SQL for the new value, or null for the column's own value. */
  void retype(String column, Type type, List<String> modifiers, String source);

  /** Has this spatial column place the rows. */
  void tileBy(String column);

  Column column(String column);

  void setNotNull(String column, boolean notNull);

  void makeIdentity(String column, boolean always, SequenceClauses clauses);

  /** Without {@code always}, the identity takes values or not as before. */
  void alterIdentity(String column, Optional<Boolean> always, SequenceClauses clauses);

  void dropIdentity(String column, boolean ifExists);

  /** A null value takes the default away. */
  void setDefault(String column, String value);

  /** For a column that is being added, whose existing rows get the value too. */
  void fill(String column, String value);

  void generate(String column, String value);

  /** The constraint's name may be null, here and in {@link #addCheck}. */
  void addKey(String constraint, List<String> key, boolean primary);

  void addCheck(String constraint, String condition);

  void dropConstraint(String constraint, boolean ifExists);
}
