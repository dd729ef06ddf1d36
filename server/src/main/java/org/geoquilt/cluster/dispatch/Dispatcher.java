package org.geoquilt.cluster.dispatch;

import java.util.function.Supplier;
import org.geoquilt.cluster.health.ClusterDirectory;
import org.geoquilt.cluster.health.PeerMonitor;
import org.geoquilt.cluster.health.WorkerLoad;
import org.geoquilt.operator.memory.ShuffleFiles;
import org.geoquilt.rpc.RpcClient;

/** What a node, gateway or worker, needs to send tasks. All its queries share it. */
public record Dispatcher(
    String node,
    RpcClient rpc,
    ClusterDirectory directory,
    PeerMonitor peers,
    ShuffleFiles shuffleFiles) {
  public Dispatcher(
      String node, RpcClient rpc, ClusterDirectory directory, Supplier<WorkerLoad> ownLoad) {
    this(node, rpc, directory, new PeerMonitor(rpc, directory, ownLoad), new ShuffleFiles());
  }
}
