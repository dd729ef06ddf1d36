package org.geoquilt.cluster.controller;

import java.util.HashMap;
import java.util.Map;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.tiling.Layout;

/**
 * How busy the controller last found the workers, and what it is doing about the hot ones.
 *
 * @param utilisations the part of its cores' time that each worker's tasks used in the last seconds
 * @param actions only for the workers that are hot, or that take part in a move by measured work
 */
public record WorkerHeat(Map<String, Double> utilisations, Map<String, Action> actions) {
  static final WorkerHeat UNKNOWN = new WorkerHeat(Map.of(), Map.of());

  static final RpcMethod.Unary<EmptyMessage, WorkerHeat> ASK =
      new RpcMethod.Unary<>("control/Heat", EmptyMessage.class, WorkerHeat.class);

  /** What is being done about a worker's region. */
  public enum Action {
    /** It is hot, and shards will move if that lasts. */
    WATCHING,

    GIVING,
    TAKING,

    /** It is hot, but the last plan found no move that would help. */
    STUCK;

    /** A worker that both gives and takes keys counts as giving. */
    static Map<String, Action> between(Layout current, Layout target) {
      Map<String, Action> actions = new HashMap<>();
      current
          .rangesByWorker()
          .forEach(
              (worker, before) -> {
                KeyRanges after = target.rangesByWorker().getOrDefault(worker, KeyRanges.NONE);
                if (!after.equals(before)) {
                  actions.put(worker, after.contains(before) ? TAKING : GIVING);
                }
              });
      return actions;
    }
  }
}
