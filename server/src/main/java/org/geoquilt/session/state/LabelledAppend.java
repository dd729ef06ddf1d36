package org.geoquilt.session.state;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.geoquilt.cluster.write.LoadFactory;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.LoadRecord;

/**
 * A {@code system.append} as a step of a script. It makes a commit of its own, so it must tell
 * {@link ResentSteps} what {@link TransactionLabel} does for other loads.
 *
 * @param tables each source, followed by its target
 * @param label null if it has none
 */
public record LabelledAppend(
    GatewayServices services, Settings settings, List<String> tables, String label) {
  /** Returns the earlier load, if this was its retry. */
  public Optional<LoadRecord> commit(String user, Runnable checkpoint) {
    LabelledDrop drop = new LabelledDrop(services.catalog(), settings);
    ResentSteps steps = new ResentSteps(services.catalog(), settings);
    if (label == null) {
      steps.noteWriteTo(tables);
      drop.requireNoneSpared(tables, List.of(), true);
    }
    try {
      Optional<LoadRecord> earlier = services.loader().append(tables, label, user, checkpoint);
      if (earlier.isPresent()) {
        Set<String> sources =
            Lists.partition(tables, 2).stream().map(List::getFirst).collect(Collectors.toSet());
        drop.noteRetry(label, Set.copyOf(tables));
        steps.noteRetry(label, Set.copyOf(tables), sources, false, true);
      }
      return earlier;
    } catch (SqlException failure) {
      if (label != null && failure.state() == SqlState.DUPLICATE_OBJECT) {
        steps.noteRefusal(label, LoadFactory.signatureOfAppend(tables, user));
      }
      throw failure;
    }
  }
}
