package org.geoquilt.pgwire;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * A scanner for the startup parameter {@code options}: words of {@code -c name=value} or {@code
 * --name=value}, in which a backslash keeps the next character. A stranger may have sent them, so
 * it takes linear time, which the JDK's change of case does not.
 */
final class StartupOptions {
  private StartupOptions() {}

  /** The settings by their names in lower case. Of one that is given twice, the last counts. */
  static Map<String, String> parse(String options) {
    Map<String, String> settings = new LinkedHashMap<>();
    for (Iterator<String> words = words(options).iterator(); words.hasNext(); ) {
      String word = words.next();
      if (!word.startsWith("-c") && !word.startsWith("--")) {
        throw SqlException.unsupported("a startup option other than -c name=value");
      }
      String setting = word.equals("-c") && words.hasNext() ? words.next() : word.substring(2);
      int equals = setting.indexOf('=');
      if (equals <= 0) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "a startup option requires name=value");
      }
      settings.put(
          Ascii.toLowerCase(setting.substring(0, equals).replace('-', '_')),
          setting.substring(equals + 1));
    }
    return settings;
  }

  private static List<String> words(String options) {
    List<String> words = new ArrayList<>();
    StringBuilder word = new StringBuilder();
    boolean escaped = false;
    for (int at = 0; at < options.length(); at++) {
      char next = options.charAt(at);
      if (!escaped && next <= ' ') {
        words.add(word.toString());
        word.setLength(0);
      } else if (escaped || next != '\\') {
        word.append(next);
      }
      escaped = !escaped && next == '\\';
    }
    words.add(word.toString());
    words.removeIf(String::isEmpty);
    return words;
  }
}
