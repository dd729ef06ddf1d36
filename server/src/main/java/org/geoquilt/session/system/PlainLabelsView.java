package org.geoquilt.session.system;

import org.geoquilt.metadata.label.LoadRecords;

/**
 * The table {@code system.plain_labels} tells a backup which labels only look like a producer's.
 */
public record PlainLabelsView(LoadRecords loads) {
  public SystemView view() {
    return new SystemView(
        "system",
        "plain_labels",
        "label text, user_name text",
        () ->
            loads.plainLabelsInProducerForm().stream()
                .map(load -> SystemView.row(load.label(), load.user())));
  }
}
