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
        "name text, setting text, source text, boot_val text",
        () -> settings.all().entrySet().stream().map(each -> row(each.getKey(), each.getValue())));
  }

  private static Object[] row(String name, String value) {
    String initial = Setting.initialOf(name);
    return SystemView.row(
        name,
        Setting.withoutUnit(name, value),
        value.equals(initial) ? "default" : "session",
        initial == null ? null : Setting.withoutUnit(name, initial));
  }
}
