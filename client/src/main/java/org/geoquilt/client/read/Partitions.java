package org.geoquilt.client.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.geoquilt.data.format.NullSpellings;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;

/**
 * Hive partitioning, as Spark, Arrow and DuckDB write it: a folder named {@code year=2020} holds a
 * column that its files leave out.
 */
final class Partitions {
  private static final Pattern KEY = Pattern.compile("(?s)([^=]+)=(.*)");
  private static final String NULL = "__HIVE_DEFAULT_PARTITION__";

  private Partitions() {}

  /** The keys of the folders in a path, as the user has written it. */
  static Map<String, String> keysOf(String file) {
    Map<String, String> keys = new LinkedHashMap<>();
    Path path = Path.of(file).normalize();
    for (int at = 0; at < path.getNameCount() - 1; at++) {
      Matcher parts = KEY.matcher(path.getName(at).toString());
      if (parts.matches()) {
        String name = unescape(parts.group(1));
        String value = NULL.equals(parts.group(2)) ? null : unescape(parts.group(2));
        if (keys.containsKey(name) && !Objects.equals(keys.get(name), value)) {
          throw new IllegalArgumentException("its folders give " + name + " two values");
        }
        keys.put(name, value);
      }
    }
    return keys;
  }

  /** Unlike in a web form, a plus sign or a lone percent sign stands for itself. */
  private static String unescape(String text) {
    return URLDecoder.decode(
        text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), UTF_8);
  }

  /** Puts the keys after the fields of each row. A field of a key's name must agree with it. */
  static RowVisitor adding(Map<String, String> keys, RowVisitor visitor) {
    return keys.isEmpty() ? visitor : new WithKeys(keys, visitor);
  }

  private static final class WithKeys implements RowVisitor {
    private final Map<String, String> keys;
    private final RowVisitor visitor;
    private final List<String> added = new ArrayList<>();
    private final Map<Integer, String> repeated = new LinkedHashMap<>();
    private int ownFields;

    WithKeys(Map<String, String> keys, RowVisitor visitor) {
      this.keys = keys;
      this.visitor = visitor;
    }

    @Override
    public void heading(Heading heading) {
      ownFields = heading.fields().size();
      added.clear();
      repeated.clear();
      ImmutableList.Builder<Column> fields =
          ImmutableList.<Column>builder().addAll(heading.fields());
      keys.forEach(
          (name, value) ->
              IntStream.range(0, ownFields)
                  .filter(at -> heading.field(at).name().equalsIgnoreCase(name))
                  .findFirst()
                  .ifPresentOrElse(
                      at -> repeated.put(at, name),
                      () -> {
                        fields.add(new Column(name, Type.UNKNOWN));
                        added.add(value);
                      }));
      visitor.heading(
          new Heading(
              fields.build(),
              heading.geometryFields(),
              heading.located(),
              heading.doubt(),
              heading.shapeName(),
              heading.csv()));
    }

    @Override
    public void row(InputRow row) {
      visitor.row(withKeys(row));
    }

    /** A file with blocks has only one heading. */
    @Override
    public void block(RowBlock block) {
      visitor.block(RowBlock.changing(block, this::withKeys));
    }

    private ParsedRows withKeys(ParsedRows rows) {
      List<FieldValues> fields = new ArrayList<>(rows.fields());
      if (rows.hasColumns()) {
        repeated.keySet().forEach(at -> fields.set(at, new FieldValues.ByRow()));
        fields.addAll(ownFields, Collections.nCopies(added.size(), new FieldValues.Repeated()));
      }
      return ParsedRows.of(
          rows.size(), row -> withKeys(rows.rows().get(row)), fields, rows.hasOneSystem());
    }

    private InputRow withKeys(InputRow row) {
      List<String> own = row.values();
      // A row that could not be split has no values, and fails by its shape.
      if (own.size() < ownFields) {
        return row;
      }
      repeated.forEach((at, name) -> agreed(name, own.get(at), row));
      List<String> keyed = new ArrayList<>(added);
      Map<Integer, String> named = Map.copyOf(repeated);
      int first = ownFields;
      List<String> values =
          ParsedRows.lazyList(
              own.size() + keyed.size(),
              at -> {
                if (at >= first) {
                  return at < first + keyed.size()
                      ? keyed.get(at - first)
                      : own.get(at - keyed.size());
                }
                return named.containsKey(at)
                    ? agreed(named.get(at), own.get(at), row)
                    : own.get(at);
              });
      return new InputRow(
          row.place(), values, row.shape(), row.original(), row.doubtful(), row.system());
    }

    private String agreed(String name, String own, InputRow row) {
      String key = keys.get(name);
      if (key == null || NullSpellings.includes(key)) {
        return own;
      }
      if (own != null && !comparable(own).equalsIgnoreCase(comparable(key))) {
        throw new IllegalArgumentException(
            "%s: %s is \"%s\", but its folder says \"%s\"; --no-partition-keys ignores the folders"
                .formatted(row.place(), name, own, key));
      }
      return Objects.toString(own, key);
    }

    /** A folder may pad a number with zeros, or spell a timestamp in another way. */
    private static String comparable(String value) {
      return value
          .replaceFirst(
              "^(\\d{4}-\\d\\d-\\d\\d)[T ](\\d\\d:\\d\\d)(:00(\\.0+)?)?(Z|\\+00)?$", "$1 $2")
          .replaceFirst("^0*(\\d+)(\\.0+)?$", "$1");
    }
  }
}
