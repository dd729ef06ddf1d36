package org.geoquilt.catalog.ledger;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/** Reads a stopped coordinator's copy of the ledger, without a server. */
public final class LedgerCopy {
  private LedgerCopy() {}

  /** The entry at a path and all below it, by path. */
  public static Map<String, Ledger.Entry> read(Path directory, String top) throws IOException {
    LedgerServer.configureProcess();
    DataTree tree = new DataTree();
    FileTxnSnapLog files = new FileTxnSnapLog(directory.toFile(), directory.toFile());
    files.restore(tree, new ConcurrentHashMap<>(), (_, _, _) -> {});
    files.close();
    Map<String, Ledger.Entry> entries = new TreeMap<>();
    collect(tree, top, entries);
    return entries;
  }

  private static void collect(DataTree tree, String path, Map<String, Ledger.Entry> entries) {
    DataNode node = tree.getNode(path);
    entries.put(path, new Ledger.Entry(node.getData(), 0, node.stat.getEphemeralOwner()));
    node.getChildren().forEach(child -> collect(tree, path + "/" + child, entries));
  }
}
