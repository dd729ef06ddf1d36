package org.geoquilt.metadata.member;

/** What a node says about itself when it joins; {@link Member} describes the fields. */
public record Registration(
    String name, Member.Role role, String address, String host, long incarnation) {
  public Registration {
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,62}")) {
      throw new IllegalArgumentException(
          "\"" + name + "\" cannot name a node: use up to 63 letters, digits, dots and dashes");
    }
  }
}
