package org.geoquilt.catalog;

import java.util.Locale;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** The kinds of {@link Relation}, as SQL tells them apart. */
public enum RelationKind {
  TABLE("r", "TABLE"),
  VIEW("v", "VIEW"),
  MATERIALIZED_VIEW("m", "MATERIALIZED VIEW"),
  SEQUENCE("S", "SEQUENCE"),
  INDEX("i", "INDEX"),
  /** It is not listed in {@code pg_class}, so it has no code there. */
  FUNCTION("", "FUNCTION");

  private final String code;
  private final String keywords;

  RelationKind(String code, String keywords) {
    this.code = code;
    this.keywords = keywords;
  }

  /** The value of {@code pg_class.relkind}. */
  public String code() {
    return code;
  }

  /** As it follows CREATE or DROP. */
  public String keywords() {
    return keywords;
  }

  /** As a message names it. */
  public String noun() {
    return keywords().toLowerCase(Locale.ROOT);
  }

  /** The error for a relation that should have been of this kind. */
  public SqlException mismatch(String relation) {
    return new SqlException(
        SqlState.WRONG_OBJECT_TYPE,
        "\"%s\" is not %s %s".formatted(relation, this == INDEX ? "an" : "a", noun()));
  }
}
