package org.geoquilt.metadata.zookeeper;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/** Reads a stopped coordinator's copy of the metadata store, without a server. */
public final class StoreCopy {
  private StoreCopy() {}

  /** The entry at a path and all below it, by path. */
  public static Map<String, MetadataStore.Entry> read(Path directory, String top)
      throws IOException {
    EmbeddedZooKeeper.configureProcess();
    DataTree tree = new DataTree();
    FileTxnSnapLog files = new FileTxnSnapLog(directory.toFile(), directory.toFile());
    files.restore(tree, new ConcurrentHashMap<>(), (_, _, _) -> {});
    files.close();
    Map<String, MetadataStore.Entry> entries = new TreeMap<>();
    collect(tree, top, entries);
    return entries;
  }

  private static void collect(
      DataTree tree, String path, Map<String, MetadataStore.Entry> entries) {
    DataNode node = tree.getNode(path);
    entries.put(path, new MetadataStore.Entry(node.getData(), 0, node.stat.getEphemeralOwner()));
    node.getChildren().forEach(child -> collect(tree, path + "/" + child, entries));
  }
}
