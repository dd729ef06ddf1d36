package org.geoquilt.catalog;

/**
 * One entry of an object's access control list.
 *
 * @param grantee the name of a role, {@link #PUBLIC} or {@link #OWNER}
 * @param grantor the name of a role, or {@link #OWNER}
 * @param column the id of a column, or {@link #WHOLE}
 * @param grantable whether it was given WITH GRANT OPTION
 */
public record Grant(
    String grantee, String grantor, Privilege privilege, int column, boolean grantable) {
  /** Every role is a member of this one. No role can have its name. */
  public static final String PUBLIC = "public";

  /** Stands for whoever owns the object, so that a new owner takes the old one's place. */
  public static final String OWNER = "";

  /** Stands for the whole object in place of a column, whose ids count from 1. */
  public static final int WHOLE = 0;

  public Grant withGrantOption(boolean option) {
    return new Grant(grantee, grantor, privilege, column, option);
  }

  /** Whether both give the same, apart from the grant option. */
  public boolean matches(Grant other) {
    return withGrantOption(other.grantable).equals(other);
  }
}
