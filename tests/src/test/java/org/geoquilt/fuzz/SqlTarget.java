package org.geoquilt.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.geoquilt.peers.Corpus;

/** The text of a query, which a real cluster plans and runs. */
final class SqlTarget implements Target {
  /** What follows these would change the tables for good. */
  private static final Pattern ENDING =
      Pattern.compile("(?i)(^|;|\\*/)\\s*(commit|end|rollback|abort)");

  private final LoggedInClient client = new LoggedInClient();

  @Override
  public List<byte[]> seeds() throws IOException {
    List<String> queries = new ArrayList<>();
    for (String file : List.of("joins", "subqueries", "expressions", "grouping", "changes")) {
      new String(Target.resource("sql/" + file + ".sql"), UTF_8)
          .lines()
          .filter(line -> !line.strip().startsWith("--"))
          .forEach(queries::add);
    }
    for (String file : List.of("strings", "numbers", "times", "shapes")) {
      Corpus.read(file + ".sql").forEach(each -> queries.add(each.queries().getLast()));
    }
    return queries.stream().map(query -> query.getBytes(UTF_8)).toList();
  }

  @Override
  public void run(byte[] input) throws IOException {
    String text = new String(input, UTF_8);
    if (!ENDING.matcher(text).find()) {
      client.send(WireExchange.message('Q', text));
    }
  }

  @Override
  public void close() throws IOException {
    client.close();
  }
}
