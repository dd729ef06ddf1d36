package org.geoquilt.session.statement;

import com.google.common.base.Suppliers;
import java.util.function.Supplier;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Role;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.session.state.Transaction;
import org.geoquilt.sql.planner.StatementRights;

/**
 * Gives one statement the rights of this moment. A transaction may read an old snapshot, but that
 * must not keep a revoked privilege alive, nor escape a new policy.
 */
final class CurrentRights implements StatementRights.Source {
  private final Transaction transaction;
  private final String sessionRole;
  private final Supplier<Namespace> latest;

  CurrentRights(Transaction transaction, Catalog catalog) {
    this.transaction = transaction;
    sessionRole = transaction.access().role();
    latest = Suppliers.memoize(() -> catalog.latest().namespace());
  }

  @Override
  public Authority authorityOf(String role) {
    AccessControl access = transaction.access();
    return role.equals(sessionRole) ? access.authorityAs(role) : access.roles().authorityOf(role);
  }

  @Override
  public CatalogObject current(CatalogObject object) {
    if (!transaction.mayLag()
        || authorityOf(sessionRole).holds(Role.ADMINISTRATOR)
        || isOwnChange(object)) {
      return object;
    }
    return latest
        .get()
        .object(object.oid())
        .map(now -> object.withRights(now.owner(), now.protection()))
        .orElse(object);
  }

  private boolean isOwnChange(CatalogObject object) {
    return transaction
        .pin()
        .flatMap(pin -> pin.snapshot().namespace().object(object.oid()))
        .filter(
            pinned ->
                pinned.owner().equals(object.owner())
                    && pinned.protection().equals(object.protection()))
        .isEmpty();
  }
}
