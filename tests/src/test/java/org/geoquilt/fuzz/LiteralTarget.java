package org.geoquilt.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Shorts;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.geoquilt.data.format.Quoting;

/**
 * Good queries with awkward constants. Mutated text seldom gets past the parser, so this is what
 * reaches the functions. An input is a query's number, then a byte for each of its constants. The
 * numbers shift as queries are added, so a finding is kept as text, for {@link SqlTarget}.
 */
final class LiteralTarget implements Target {
  private static final Pattern CONSTANT = Pattern.compile("'[^']*'|\\b\\d+(\\.\\d+)?\\b");
  private static final int CONSTANTS_CHANGED = 8;

  private static final List<String> AWKWARD =
      """
      NULL;0;(-1);1;2;64;(-100);100000;2147483647;(-2147483648);9223372036854775807;0.5;1e-300;1e300;\
      'NaN'::float8;'Infinity'::float8;'-Infinity'::float8;4326;3857;'';'%';'\\';'(';'é😀';'{}';\
      '0001-01-01 BC';'294276-12-31';'178000000 years';'POINT EMPTY';'POLYGON EMPTY';\
      'GEOMETRYCOLLECTION EMPTY';'POINT(NaN 1)';'POINT(1e308 -1e308)';'POINT(180 90)';\
      'POINT ZM (1 2 3 4)';'LINESTRING(0 0,0 0)';'LINESTRING(0 0,180 0)';\
      'LINESTRING(-1e308 0,1e308 1e-320)';'LINESTRING(0 0,NaN 1,2 2)';\
      'POLYGON((0 0,2 2,2 0,0 2,0 0))';'POLYGON((0 0,0 0,0 0,0 0))';\
      'POLYGON((0 0,1e200 0,0 1e200,0 0))';'MULTIPOINT(EMPTY,1 1)';\
      'GEOMETRYCOLLECTION(POINT(1 1),POLYGON EMPTY,LINESTRING(0 0,3 3))'\
      """
          .replace(';', '\n')
          .lines()
          .toList();

  private final SqlTarget sql = new SqlTarget();
  private List<byte[]> queries;

  @Override
  public List<byte[]> seeds() throws IOException {
    queries = sql.seeds();
    return IntStream.range(0, queries.size())
        .mapToObj(at -> Bytes.concat(Shorts.toByteArray((short) at), new byte[CONSTANTS_CHANGED]))
        .toList();
  }

  @Override
  public void run(byte[] input) throws IOException {
    if (input.length < Short.BYTES) {
      return;
    }
    String query = query(ByteBuffer.wrap(input));
    try {
      sql.run(query.getBytes(UTF_8));
    } catch (AssertionError finding) {
      System.err.println("The query: " + query);
      throw finding;
    }
  }

  private String query(ByteBuffer choices) {
    String query = new String(queries.get(choices.getChar() % queries.size()), UTF_8);
    return CONSTANT
        .matcher(query)
        .replaceAll(constant -> Matcher.quoteReplacement(choose(choices, constant.group())));
  }

  private static String choose(ByteBuffer choices, String original) {
    int choice = choices.hasRemaining() ? choices.get() : 0;
    if (choice >= 0) {
      return choice == 0 ? original : AWKWARD.get(choice % AWKWARD.size());
    }
    byte[] text = new byte[Math.min(-choice, choices.remaining())];
    choices.get(text);
    return Quoting.literal(new String(text, UTF_8));
  }

  @Override
  public void close() throws IOException {
    sql.close();
  }
}
