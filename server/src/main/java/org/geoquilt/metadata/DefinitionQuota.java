package org.geoquilt.metadata;

import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.type.Column;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * Bounds the text that users put in the catalog, all of which every coordinator holds in its heap.
 */
final class DefinitionQuota {
  /** No less than one transaction holds, and so than release 0.1 could restore. */
  private static final long MAX_CHARACTERS = 16 << 20;

  /** What a table costs besides its text, and what a column or a rule does. */
  private static final int PER_TABLE = 100;

  private static final int PER_ELEMENT = 4;

  private DefinitionQuota() {}

  /** A catalog that is over the quota already takes every change that adds nothing. */
  static void check(Snapshot base, Snapshot next) {
    long size = size(next);
    if (size > MAX_CHARACTERS && size > size(base)) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the definitions of all tables and views can have "
              + MAX_CHARACTERS
              + " characters together",
          "Drop some; system.definitions lists them. Keep long constants in rows.",
          null);
    }
  }

  private static long size(Snapshot snapshot) {
    long size = 0;
    for (Table table : snapshot.tables()) {
      size += PER_TABLE + table.name().length();
      for (Column column : table.columns()) {
        size += PER_ELEMENT + column.name().length();
      }
      for (TableRule rule : table.rules()) {
        size += PER_ELEMENT + size(rule);
      }
    }
    return size;
  }

  private static int size(TableRule rule) {
    return switch (rule) {
      case TableRule.Key key ->
          key.name().length() + key.columns().stream().mapToInt(String::length).sum();
      case TableRule.Check check -> check.name().length() + check.condition().length();
      case TableRule.Default given -> given.value().length();
      case TableRule.Generated generated -> generated.value().length();
      case TableRule.Identity _ -> 0;
      case TableRule.View view -> view.query().length();
    };
  }
}
