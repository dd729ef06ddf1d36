package org.geoquilt.optimizer.distribution;

import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.plan.Broadcast;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Gather;
import org.geoquilt.plan.Generate;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Shuffle;
import org.geoquilt.plan.SpatialShuffle;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Values;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;

/**
 * Range partitioning of a result, so that several sessions can read one query side by side. Given
 * the same plan and layout, the shards 1 to {@code count} have each of its rows once.
 *
 * <p>Rows that tasks give the gateway as they are, are divided by their tasks' keys. All others,
 * such as sorted rows or groups, are in the first shard, and no other computes them.
 */
public record ResultShard(int number, int count) {
  public ResultShard {
    if (number < 1 || number > count) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "there is no shard " + number + " of " + count);
    }
  }

  /** From two numbers, as in 3/8. */
  public static ResultShard parse(String text) {
    String[] numbers = text.split("/", -1);
    return new ResultShard(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
  }

  /**
   * This shard of a distributed plan.
   *
   * @param repeatable whether each session would compute the same broadcasts
   */
  public Plan of(Plan plan, boolean repeatable, Layout layout) {
    return switch (plan) {
      case Project _, Filter _, Generate _, Union _ ->
          plan.mapInputs(input -> of(input, repeatable, layout));
      case Gather(Plan task, Gather.Pruning pruning) when isDivisible(task, repeatable) ->
          new Gather(
              task,
              pruning.intersection(new Gather.Pruning(keys(layout, pruning.ranges()), false)));
      default -> undivided(plan);
    };
  }

  /** Returns this shard of a plan all of whose rows are to be in the first. */
  public Plan undivided(Plan plan) {
    return number == 1 ? plan : new Values(plan.types(), Batch.ofRows(plan.types(), List.of()));
  }

  /** Whether each row stems from one stored row, and from others only by joins that have all. */
  private static boolean isDivisible(Plan task, boolean repeatable) {
    return switch (task) {
      case Scan _ -> true;
      case Union _ -> task.inputs().stream().allMatch(branch -> isDivisible(branch, repeatable));
      case Shuffle _, Gather _, Broadcast _, SpatialShuffle _ -> false;
      default ->
          !task.inputs().isEmpty()
              && isDivisible(task.inputs().getFirst(), repeatable)
              && (repeatable || task.inputs().size() == 1);
    };
  }

  /** The shards cover all keys, and cut the wanted tiles into runs of about the same weight. */
  private KeyRanges keys(Layout layout, KeyRanges wanted) {
    List<Tile> tiles = layout.touching(wanted);
    long first = number == 1 ? 0 : cut(tiles, number - 1);
    long end = number == count ? Grid.KEY_LIMIT : cut(tiles, number);
    return first < end ? KeyRanges.of(first, end) : KeyRanges.NONE;
  }

  /** The key at which so many shards end. */
  private long cut(List<Tile> tiles, int shards) {
    double left = tiles.stream().mapToDouble(ResultShard::weight).sum() * shards / count;
    for (Tile tile : tiles) {
      left -= weight(tile);
      if (left <= 0) {
        return tile.cell().endKey();
      }
    }
    return Grid.KEY_LIMIT;
  }

  /** Tiles that were never weighed count alike. */
  private static double weight(Tile tile) {
    return tile.weight() + 1;
  }
}
