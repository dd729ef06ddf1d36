package org.geoquilt.operator.exchange;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.operator.exchange.MapOutput.Span;
import org.geoquilt.plan.Exchange;
import org.geoquilt.plan.Partitioning;
import org.geoquilt.plan.Plan;

/**
 * A relation that has been written for an exchange, and so measured.
 *
 * @param outputs those that have rows, in the order of their workers' names
 * @param local the plans of its fragments at the gateway, which have not run
 * @param hosts a worker of each task, with rows or without, and so known to be up
 */
record MapOutputs(
    List<Type> types,
    Partitioning partitioning,
    int partitions,
    List<MapOutput> outputs,
    List<Plan> local,
    List<PlanFragment.Host> hosts) {
  /**
   * Each worker of the lists once, in the order of their names, so that all keep to a few peers.
   */
  static List<PlanFragment.Host> distinct(Stream<PlanFragment.Host> hosts) {
    Map<String, PlanFragment.Host> byName = new TreeMap<>();
    hosts.forEach(host -> byName.putIfAbsent(host.worker(), host));
    return List.copyOf(byName.values());
  }

  Exchange.Size size() {
    return outputs.stream()
        .map(output -> output.report().size())
        .reduce(Exchange.Size.NONE, Exchange.Size::plus);
  }

  /** The same kind of relation, with only these shuffle files. */
  MapOutputs with(List<MapOutput> files) {
    return new MapOutputs(types, partitioning, partitions, files, List.of(), hosts);
  }

  long bytes(Span span) {
    return outputs.stream().mapToLong(output -> output.bytes(span)).sum();
  }

  /** The shuffle files that have rows in these partitions. */
  MapOutputs having(Span span) {
    return with(outputs.stream().filter(output -> output.bytes(span) > 0).toList());
  }

  /**
   * A leaf with the rows of some partitions. It skips the shuffle files that have none, and each
   * span starts at another, so that not all ask one worker at once.
   */
  Exchange.Pull pull(Span span) {
    List<Exchange.Fetch> fetches = new ArrayList<>();
    having(span).outputs.forEach(output -> fetches.add(output.fetch(span)));
    Collections.rotate(fetches, span.from() * fetches.size() / partitions);
    return new Exchange.Pull(types, fetches);
  }
}
