package org.geoquilt.session.system;

import com.google.common.base.Ascii;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.geoquilt.catalog.Role;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.security.User;

/**
 * The functions by which tools learn what to offer. A role's rights are the same on every object.
 */
record PrivilegeFunctions(SystemCatalog database, List<Expr> arguments) {
  /** Nothing grants the others: TRIGGER, for one, cannot be used at all. */
  private static final Map<String, Role> PRIVILEGES =
      Map.of(
          "select",
          Role.READER,
          "usage",
          Role.READER,
          "connect",
          Role.READER,
          "insert",
          Role.LOADER,
          "update",
          Role.LOADER,
          "delete",
          Role.LOADER,
          "truncate",
          Role.LOADER,
          "create",
          Role.LOADER);

  /**
   * {@code has_..._privilege([user,] object..., privileges)}, with so many arguments for the
   * object.
   */
  Expr hasPrivilege(int objectArguments) {
    User user = user(objectArguments + 1);
    return truth(
        Stream.of(Ascii.toLowerCase(text(arguments.getLast())).split(","))
            .map(privilege -> PRIVILEGES.get(privilege.strip()))
            .anyMatch(role -> role != null && user.holds(role)));
  }

  /** {@code pg_has_role([user,] role, kind)}. A role by number is an owner, as every loader is. */
  Expr hasRole() {
    User user = user(2);
    if (!(arguments.get(arguments.size() - 2) instanceof Expr.Constant(String name, Type _))) {
      return truth(user.holds(Role.LOADER));
    }
    return truth(
        Role.named(name)
            .map(user::holds)
            .orElseGet(() -> database.accounts().named(name).equals(user)));
  }

  /** The one that comes before so many other arguments, or else the session's. */
  private User user(int others) {
    if (arguments.size() != others && arguments.size() != others + 1) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION, "wrong number of arguments for the function");
    }
    return database
        .accounts()
        .named(arguments.size() == others ? database.user() : text(arguments.getFirst()));
  }

  private static String text(Expr argument) {
    if (argument instanceof Expr.Constant(String text, Type _)) {
      return text;
    }
    throw SqlException.unsupported("naming a user or a privilege by anything but a constant");
  }

  private static Expr truth(boolean value) {
    return new Expr.Constant(SystemView.box(value), Type.BOOLEAN);
  }
}
