package org.geoquilt.session;

import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.geoquilt.session.state.Settings;

/**
 * Uses a session's label up when its load fails before it has written anything. Otherwise the next
 * write would commit the label, and a load that is absent would show as committed. A failure of
 * what is known to be no load leaves the label, for the load that is still to come.
 */
public final class PendingLabel {
  private static final Pattern START_OF_NO_LOAD =
      Pattern.compile(
          "(?i)[\\s(]*(select|with|values|table|explain|show|set|reset|begin|start|declare|fetch|close"
              + "|create|alter|drop|comment|grant|revoke|analy[sz]e|vacuum)(?!\\w)");

  /** Nothing can stop these searches, and {@code \b} is quadratic among combining marks. */
  private static final Pattern WORD_OF_LOADS =
      Pattern.compile(
          "(?i)(?<!\\w)(into|update|delete|truncate|copy|refresh|append|type|materialized)(?!\\w)");

  private static final Pattern TABLE = Pattern.compile("(?i)(?<!\\w)table\\s");
  private static final Pattern TABLE_AS =
      Pattern.compile(TABLE + "[^(;]{1,200}(\\([^;]{0,2000}\\)\\s*+)?(?<!\\w)as(?!\\w)");

  /** {@link #TABLE_AS} can take hundreds of steps for each character. */
  private static final int LONG_TEXT = 32_768;

  private final Settings settings;
  private boolean mayBeLoad;
  private boolean failed;

  PendingLabel(Settings settings) {
    this.settings = settings;
  }

  /** Notes what the parser makes of a text; if it fails, only the words can tell. */
  List<Command> parse(String sql, Supplier<List<Command>> parser) {
    try {
      List<Command> commands = parser.get();
      commands.forEach(this::note);
      return commands;
    } catch (RuntimeException | Error failure) {
      mayBeLoad |=
          !START_OF_NO_LOAD.matcher(sql).lookingAt()
              || WORD_OF_LOADS.matcher(sql).find()
              || (sql.length() > LONG_TEXT ? TABLE : TABLE_AS).matcher(sql).find();
      throw failure;
    }
  }

  /** The client has sent this command, or asks for a step of it. */
  public void note(Command command) {
    mayBeLoad |= command.isLoad();
  }

  /** The client has sent a statement, or its parameters, that could not even be looked at. */
  public void noteUnread() {
    mayBeLoad = true;
  }

  /** The label stays until the end, since the transaction may go back to a savepoint. */
  void noteFailure() {
    failed = true;
  }

  /** The transaction has ended, or has failed for good. */
  void end() {
    if (failed && mayBeLoad) {
      settings.takeLoadLabel();
    }
    mayBeLoad = false;
    failed = false;
  }
}
