package org.geoquilt.session;

import org.geoquilt.crs.CrsTables;
import org.geoquilt.data.format.TypeModifierText;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.TypeModifiers;
import org.geoquilt.error.SqlException;
import org.geoquilt.sql.planner.NameResolver;
import org.geoquilt.sql.statement.Statement;

/**
 * Whether a session has failed to add to {@code spatial_ref_sys}. Outside a transaction GDAL goes
 * on after that, and would store its shapes under an SRID that means nothing.
 */
final class RefusedSystem {
  private static final String REFUSAL = NameResolver.changeOfReferenceSystems().getMessage();

  private boolean refused;

  void noteError(SqlException error) {
    refused |= REFUSAL.equals(error.getMessage());
  }

  /** From then on, a new table must have listed SRIDs. */
  void admit(Statement statement) {
    if (refused && statement instanceof Statement.CreateTable create) {
      for (Column column : create.columns()) {
        if (TypeModifierText.parse(column) instanceof TypeModifiers.Shape shape
            && shape.srid() != 0) {
          CrsTables.requireListed(shape.srid());
        }
      }
    }
  }
}
