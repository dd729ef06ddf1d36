package org.geoquilt.session.system;

import org.geoquilt.session.state.Setting;
import org.geoquilt.session.state.Settings;

/** {@code pg_catalog.pg_settings}: one session's parameters. */
public final class PgSettings {
  private PgSettings() {}

  public static SystemView view(Settings settings) {
    return new SystemView(
        "pg_catalog",
        "pg_settings",
        "name text, setting text",
        () ->
            settings.all().entrySet().stream()
                .map(
                    each ->
                        SystemView.row(
                            each.getKey(), Setting.withoutUnit(each.getKey(), each.getValue()))));
  }
}
