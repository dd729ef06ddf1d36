package org.geoquilt.cluster.worker;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Function;

/** A run queue: tasks in the order of their priority, which must not change while they are here. */
final class ReadyQueue<T> {
  private final Function<T, TaskPriority> priority;
  private final Queue<T> small;
  private final Queue<T> others;

  ReadyQueue(Function<T, TaskPriority> priority) {
    this.priority = priority;
    Comparator<T> oldestFirst = Comparator.comparingLong(task -> priority.apply(task).since());
    small = new PriorityQueue<>(oldestFirst);
    others = new PriorityQueue<>(oldestFirst);
  }

  void add(T task) {
    (priority.apply(task).small() ? small : others).add(task);
  }

  boolean remove(T task) {
    return small.remove(task) || others.remove(task);
  }

  /** Takes the first task out, or returns null. */
  T poll(long now) {
    return (firstRank(small, now) <= firstRank(others, now) ? small : others).poll();
  }

  /** Long.MAX_VALUE if there is no task. */
  long firstRank(long now) {
    return Math.min(firstRank(small, now), firstRank(others, now));
  }

  private long firstRank(Queue<T> queue, long now) {
    return queue.isEmpty() ? Long.MAX_VALUE : priority.apply(queue.element()).rank(now);
  }

  int size() {
    return small.size() + others.size();
  }
}
