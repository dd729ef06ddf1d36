package org.geoquilt.session.system;

import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.metadata.label.ProducerRecords;

/** The table {@code system.producers}: each producer's last number, as of the reader's snapshot. */
public record ProducersView(ProducerRecords producers, Supplier<Snapshot> snapshot) {
  public SystemView view() {
    return new SystemView(
        "system", "producers", "name text, number int8, user_name text", this::rows);
  }

  private Stream<Object[]> rows() {
    Map<String, Long> numbers = producers.numbersAt(snapshot.get().version());
    Map<String, String> owners = producers.owners();
    return numbers.entrySet().stream()
        .map(each -> SystemView.row(each.getKey(), each.getValue(), owners.get(each.getKey())));
  }
}
