package org.geoquilt.cluster.dispatch;

import java.util.HashMap;
import java.util.Map;
import org.geoquilt.operator.memory.MemoryBudget;

/**
 * What some tasks used. An attempt that was cancelled, or whose worker died, takes with it what it
 * used after its last message.
 *
 * @param nodes by name, the caller of the tasks included
 * @param bytes of all requests and replies, each counted by the node that made the call
 * @param joined how many rows were joined in each way
 */
public record ResourceUsage(
    Map<String, NodeUsage> nodes, long bytes, int tasks, int retries, Map<String, Long> joined) {
  /** A running total. Thread-safe. */
  public static final class Meter {
    private final Map<String, NodeUsage> nodes = new HashMap<>();
    private final Map<String, Long> joined = new HashMap<>();
    private final Meter whole;
    private long bytes;
    private int tasks;
    private int retries;

    public Meter() {
      this(null);
    }

    /** A part of another meter, which counts its tasks too. */
    public Meter(Meter whole) {
      this.whole = whole;
    }

    synchronized void add(ResourceUsage usage) {
      if (whole != null) {
        whole.add(usage);
      }
      usage.nodes.forEach(this::add);
      usage.joined.forEach(this::addJoined);
      bytes += usage.bytes;
      tasks += usage.tasks;
      retries += usage.retries;
    }

    synchronized void addJoined(String way, long rows) {
      joined.merge(way, rows, Long::sum);
    }

    private void add(String node, NodeUsage usage) {
      nodes.merge(node, usage, NodeUsage::plus);
    }

    /** Counts the time that a node has worked since it last said, and its query's memory there. */
    public synchronized void addWork(String node, long cpuNanos, MemoryBudget memory) {
      add(node, new NodeUsage(cpuNanos, 0, memory.peak(), memory.drainSpilledBytes()));
    }

    /** Counts a call's request and replies, at both its ends. */
    synchronized void addCall(String caller, String callee, long more) {
      if (whole != null) {
        whole.addCall(caller, callee, more);
      }
      bytes += more;
      if (!caller.equals(callee)) {
        NodeUsage traffic = new NodeUsage(0, more, 0, 0);
        add(caller, traffic);
        add(callee, traffic);
      }
    }

    synchronized void addTask() {
      add(new ResourceUsage(Map.of(), 0, 1, 0, Map.of()));
    }

    synchronized void addRetries(int more) {
      add(new ResourceUsage(Map.of(), 0, 0, more, Map.of()));
    }

    /** The mean over all nodes but this one, or 0. */
    public synchronized long meanCpuNanosBeside(String node) {
      return (long)
          nodes.entrySet().stream()
              .filter(each -> !each.getKey().equals(node))
              .mapToLong(each -> each.getValue().cpuNanos())
              .average()
              .orElse(0);
    }

    /** Reads it, and starts again from nothing. */
    public synchronized ResourceUsage drain() {
      ResourceUsage usage = read();
      nodes.clear();
      joined.clear();
      bytes = 0;
      tasks = 0;
      retries = 0;
      return usage;
    }

    public synchronized ResourceUsage read() {
      return new ResourceUsage(Map.copyOf(nodes), bytes, tasks, retries, Map.copyOf(joined));
    }
  }
}
