import org.apache.zookeeper.ZKUtil;
import org.apache.zookeeper.ZooKeeper;

/** Prints how much the ZooKeeper at HOST:PORT holds. */
void main(String[] arguments) throws Exception {
  try (ZooKeeper zooKeeper = new ZooKeeper(arguments[0], 10_000, _ -> {})) {
    long bytes = 0;
    List<String> paths = ZKUtil.listSubTreeBFS(zooKeeper, "/");
    for (String path : paths) {
      var stat = zooKeeper.exists(path, false);
      bytes += stat == null ? 0 : path.length() + stat.getDataLength();
    }
    IO.println(paths.size() + " entries, " + bytes / 1024 + " KiB");
  }
}
