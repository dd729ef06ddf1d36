package org.geoquilt.catalog;

import java.util.Arrays;
import java.util.Optional;

/** What a user may do. Each role includes those before it. */
public enum Role {
  READER("reader"),
  LOADER("loader"),
  ADMINISTRATOR("administrator");

  private final String sqlName;

  Role(String sqlName) {
    this.sqlName = sqlName;
  }

  public String sqlName() {
    return sqlName;
  }

  public static Optional<Role> named(String name) {
    return Arrays.stream(values()).filter(role -> role.sqlName().equals(name)).findAny();
  }

  public boolean includes(Role other) {
    return compareTo(other) >= 0;
  }
}
