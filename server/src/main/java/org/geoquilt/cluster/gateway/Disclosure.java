package org.geoquilt.cluster.gateway;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Role;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.optimizer.Optimizer;
import org.geoquilt.plan.Plan;

/**
 * What a role may learn of how a query runs. EXPLAIN, the system tables and the console all ask
 * here.
 *
 * <p>All tables share one tiling, whose tiles are smallest where rows are densest. So the tiles and
 * workers of any query tell where hidden rows lie, even if it reads only other tables.
 */
public enum Disclosure {
  /** The statement reads hidden data, on which even its order of joins depends. */
  NOTHING,

  /** The role sees the plan's steps, but no tiles, workers or costs. */
  STEPS,

  EVERYTHING;

  /** The lines that stand in place of a plan that is not shown. */
  public static final ImmutableList<String> NO_PLAN =
      ImmutableList.of(
          "The plan is not shown, since the query reads a table that you cannot read in full.");

  private static final Pattern TILE_NAME = Pattern.compile("\\btile \\d*/\\d");

  /** The statement conceals if it reads a table that the role cannot read in full. */
  public static Disclosure of(
      Authority role, boolean statementConceals, Supplier<Snapshot> latest) {
    if (statementConceals) {
      return NOTHING;
    }
    return canSeeLayout(role, latest) ? EVERYTHING : STEPS;
  }

  /** Returns the lines of EXPLAIN that may be shown for a distributed plan. */
  public List<String> explain(Plan plan, Snapshot snapshot) {
    return explain(plan, snapshot, Map.of());
  }

  /** The same, with what its joins have done, if that may be shown too. */
  List<String> explain(Plan plan, Snapshot snapshot, Map<String, String> joins) {
    return switch (this) {
      case NOTHING -> NO_PLAN;
      case STEPS -> Optimizer.explain(plan, snapshot, /* countsTiles= */ false, Map.of());
      case EVERYTHING -> Optimizer.explain(plan, snapshot, /* countsTiles= */ true, joins);
    };
  }

  /** Returns the error for a role. A tile's name tells its size, and so how dense the rows are. */
  public static SqlException censor(SqlException error, Authority role, Supplier<Snapshot> latest) {
    if (error.state() != SqlState.UNAVAILABLE || !TILE_NAME.matcher(error.getMessage()).find()) {
      return error;
    }
    try {
      return canSeeLayout(role, latest)
          ? error
          : new SqlException(
              SqlState.UNAVAILABLE,
              "too few of the replicas that the statement needs are reachable and up to date",
              "Nothing was changed. An administrator finds them in system.tiles.",
              error);
    } catch (SqlException catalogIsAway) {
      return catalogIsAway;
    }
  }

  /** Whether the role can read every row, so that tiles and work tell it nothing new. */
  public static boolean canSeeLayout(Authority role, Supplier<Snapshot> latest) {
    if (role.holds(Role.ADMINISTRATOR)) {
      return true;
    }
    Namespace namespace = latest.get().namespace();
    return role.holds(Role.READER)
        && namespace.tables().stream()
            .noneMatch(table -> role.isSubjectToPolicies(table) && !namespace.isTemporary(table));
  }
}
