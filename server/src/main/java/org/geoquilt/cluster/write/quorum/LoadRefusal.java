package org.geoquilt.cluster.write.quorum;

import java.util.List;
import org.geoquilt.catalog.Table;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.tiling.Tile;

/** Words the error of a load that a tile's replicas could not take. */
final class LoadRefusal {
  private LoadRefusal() {}

  /**
   * Returns the error.
   *
   * @param failures those of the tile's replicas
   * @param reached whether any replica has answered as up to date
   * @param behind the replicas that have answered, but lack committed rows
   * @param lost the tables that have rows in a tile which these replicas have lost
   */
  static SqlException of(
      Tile tile,
      List<SqlException> failures,
      boolean reached,
      List<String> behind,
      List<Table> lost) {
    for (SqlException failure : failures) {
      if (failure.state() == SqlState.DISK_FULL) {
        return failure;
      }
    }
    return new SqlException(
        SqlState.UNAVAILABLE,
        "the load is refused: tile "
            + tile.cell()
            + (reached
                ? " could not be stored on two replicas"
                : " has no reachable replica that is up to date")
            + (failures.isEmpty() ? "" : " (" + failures.getFirst().getMessage() + ")")
            + (reached && !behind.isEmpty()
                ? "; earlier loads have yet to reach " + String.join(", ", behind)
                : ""),
        "Nothing was loaded. " + remedy(tile) + (reached ? "" : lastResort(lost)),
        null);
  }

  private static String remedy(Tile tile) {
    return tile.replicas().isEmpty()
        ? "Start the workers, then load again."
        : "Check " + String.join(", ", tile.replicas()) + ", then load again.";
  }

  /** Names the tables that keep the tiles from being given to other workers. */
  private static String lastResort(List<Table> lost) {
    List<String> tables = lost.stream().map(table -> '"' + table.name() + '"').toList();
    return tables.isEmpty()
        ? ""
        : " If their disks are gone for good, DROP or TRUNCATE %s, and commit that first."
            .formatted(String.join(", ", tables));
  }
}
