package org.geoquilt.operator.exchange;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.plan.Exchange;
import org.geoquilt.plan.Plan;

/**
 * One task's rows for an exchange, as the gateway knows them.
 *
 * @param all reads all of them, and makes them again if it must
 */
record MapOutput(WriteReport report, Exchange.Read all) {
  PlanFragment.Host host() {
    return new PlanFragment.Host(report.worker(), report.ranges().firstKey(0));
  }

  /** Of a shuffle file. */
  long bytes(Span span) {
    return Arrays.stream(report.bytes(), span.from(), span.to()).sum();
  }

  Exchange.Fetch fetch(Span span) {
    Exchange.Read read =
        new Exchange.Read(
            all.id(), all.lineage(), all.types(), span.from(), span.to(), Optional.empty());
    return new Exchange.Fetch(report.worker(), report.ranges(), read);
  }

  /** A leaf with all its rows. */
  Plan pull() {
    return new Exchange.Pull(
        all.types(), List.of(new Exchange.Fetch(report.worker(), report.ranges(), all)));
  }

  /** Returns a leaf with one stream of this very file, which is never made again. */
  Exchange.Pull pullAsWritten(int stream, List<Type> types) {
    Optional<Exchange.Edition> edition =
        Optional.of(new Exchange.Edition(report.worker(), report.edition()));
    Exchange.Read read =
        new Exchange.Read(all.id(), all.lineage(), types, stream, stream + 1, edition);
    return new Exchange.Pull(
        types, List.of(new Exchange.Fetch(report.worker(), report.ranges(), read)));
  }

  /** The partitions, or any other things in a row, [from, to). */
  record Span(int from, int to) {
    /** Cuts a number of things into at most so many spans, as evenly as can be. */
    static List<Span> cut(int things, int most) {
      int count = Math.min(things, most);
      return IntStream.range(0, count)
          .mapToObj(span -> new Span(span * things / count, (span + 1) * things / count))
          .toList();
    }

    /** The same things, with neighbours made into one span. */
    static List<Span> joined(List<Span> spans) {
      List<Span> runs = new ArrayList<>();
      for (Span span : spans) {
        boolean continues = !runs.isEmpty() && runs.getLast().to == span.from;
        runs.add(continues ? new Span(runs.removeLast().from, span.to) : span);
      }
      return runs;
    }

    <T> List<T> of(List<T> things) {
      return things.subList(from, to);
    }
  }
}
