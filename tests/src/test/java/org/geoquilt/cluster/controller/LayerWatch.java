package org.geoquilt.cluster.controller;

import java.util.Map;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.node.Node;
import org.geoquilt.node.TestCluster;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.Layer;
import org.geoquilt.storage.store.Inventory;

/** Lets a test wait for what the workers do to their layers by themselves. */
public final class LayerWatch {
  private LayerWatch() {}

  /** Waits until every worker has all the changes of a table in one layer. */
  public static void awaitOneLayer(TestCluster cluster, String table) {
    Node gateway = cluster.gateway(1);
    ControlClient control = new ControlClient(gateway.catalog(), gateway.client());
    TestCluster.await(
        () -> {
          Snapshot latest = gateway.catalog().latest();
          ChangeLog log = latest.requireTable(table).log();
          Map<String, Inventory> disks = control.replicaReports().inventories();
          return latest.layout().rangesByWorker().entrySet().stream()
              .allMatch(
                  worker ->
                      disks.containsKey(worker.getKey())
                          && hasOneLayer(disks.get(worker.getKey()), log, worker.getValue()));
        });
  }

  private static boolean hasOneLayer(Inventory disk, ChangeLog log, KeyRanges keys) {
    return disk.layers().of(log.storage()).stream()
        .filter(layer -> layer.from() <= log.floor() && layer.through() == log.version())
        .map(Layer::keys)
        .reduce(keys, KeyRanges::minus)
        .isEmpty();
  }
}
