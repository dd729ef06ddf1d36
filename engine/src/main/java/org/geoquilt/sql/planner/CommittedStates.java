package org.geoquilt.sql.planner;

import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Index;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.catalog.ViewSource;

/**
 * The committed version that a statement reads, beside the one that was the latest when the
 * statement began. They differ only in an older REPEATABLE READ transaction.
 */
public record CommittedStates(Snapshot pinned, Snapshot latest) {
  boolean differ() {
    return pinned.version() != latest.version();
  }

  /** Returns nothing for an object that the transaction has made itself. */
  Optional<CatalogObject> then(CatalogObject object) {
    return pinned.namespace().object(object.oid());
  }

  Optional<CatalogObject> now(CatalogObject object) {
    return latest.namespace().object(object.oid());
  }

  /**
   * Returns the object with the rights that others have given it since, if they have changed them.
   */
  public CatalogObject withLatestRights(CatalogObject seen) {
    Optional<CatalogObject> now = now(seen);
    if (!differ() || now.isEmpty()) {
      return seen;
    }
    return then(seen).filter(then -> haveSameRights(then, now.get())).isPresent()
        ? seen
        : seen.withRights(now.get().owner(), now.get().protection());
  }

  boolean isDropped(CatalogObject seen) {
    return differ() && then(seen).isPresent() && now(seen).isEmpty();
  }

  private static boolean haveSameRights(CatalogObject one, CatalogObject other) {
    return one.owner().equals(other.owner()) && one.protection().equals(other.protection());
  }

  /**
   * Whether others have changed the text of this view or function, or the columns of this table.
   */
  boolean isRedefined(CatalogObject seen) {
    return differ()
        && then(seen).isPresent()
        && !then(seen)
            .map(CommittedStates::meaning)
            .equals(now(seen).map(CommittedStates::meaning));
  }

  /** Whether two states of a view or function have one text, and read with one role's rights. */
  static boolean showSameRows(CatalogObject one, CatalogObject other) {
    return haveSameText(one, other) && lenderOf(one).equals(lenderOf(other));
  }

  static boolean haveSameText(CatalogObject one, CatalogObject other) {
    return meaning(one).equals(meaning(other));
  }

  static Optional<String> lenderOf(CatalogObject text) {
    return Optional.of(text.owningRole())
        .filter(
            _ ->
                text instanceof Table
                    && !text.protection().has(Protection.Option.SECURITY_INVOKER));
  }

  private static Object meaning(CatalogObject object) {
    return switch (object) {
      case UserFunction function -> List.of(function.definition(), function.dependencies());
      case Table view when view.kind() == RelationKind.VIEW ->
          List.of(view.view().orElseThrow().query(), view.dependencies());
      case Table table -> ViewSource.of(null, table.name(), table);
      case Schema _, Sequence _, Index _ -> object.name();
    };
  }
}
