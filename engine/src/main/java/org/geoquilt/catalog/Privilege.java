package org.geoquilt.catalog;

import java.util.List;

/**
 * What can be granted on a schema, relation or column, in the order in which PostgreSQL lists it.
 */
public enum Privilege {
  INSERT('a'),
  SELECT('r'),
  UPDATE('w'),
  DELETE('d'),
  TRUNCATE('D'),
  REFERENCES('x'),
  TRIGGER('t'),
  EXECUTE('X'),
  USAGE('U'),
  CREATE('C');

  public static final List<Privilege> OF_COLUMNS = List.of(INSERT, SELECT, UPDATE, REFERENCES);

  private final char letter;

  Privilege(char letter) {
    this.letter = letter;
  }

  /** Returns the letter that stands for it in an {@code aclitem}. */
  public char letter() {
    return letter;
  }
}
