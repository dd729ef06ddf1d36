package org.geoquilt.session.ddl;

import java.util.Optional;
import org.geoquilt.catalog.Grant;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.data.type.Column;

/**
 * A table that has taken the name of another, whose old rows are to be put into it.
 *
 * @param last the other table as it is today, or as it was when it was dropped
 * @param source the other table with the columns that are to be restored
 */
record NamesakeTable(Table last, Table source, Table target) {
  /**
   * Whether nobody could read those rows here who cannot in their own table, or do so unaudited.
   */
  boolean guardsAsWell(Namespace namespace) {
    Protection old = last.protection();
    return last.owningRole().equals(target.owningRole())
        && !old.has(Protection.Option.ROW_SECURITY)
        && (target.protection().has(Protection.Option.AUDIT_READS)
            || !old.has(Protection.Option.AUDIT_READS))
        && namespace.dependents(target.oid()).stream()
            .noneMatch(
                user ->
                    user instanceof UserFunction
                        || (user instanceof Table reader && reader.view().isPresent()))
        && target.protection().grants().stream()
            .filter(grant -> grant.privilege() == Privilege.SELECT)
            .allMatch(this::wasGranted);
  }

  private boolean wasGranted(Grant grant) {
    Optional<String> column = target.column(grant.column()).map(Column::name);
    return last.protection().grants().stream()
        .filter(old -> old.privilege() == Privilege.SELECT)
        .filter(old -> old.grantee().equals(grant.grantee()) || old.grantee().equals(Grant.PUBLIC))
        .anyMatch(
            old ->
                old.column() == Grant.WHOLE
                    || (column.isPresent()
                        && source.column(old.column()).map(Column::name).equals(column)));
  }
}
