package org.geoquilt.data.order;

import java.math.BigDecimal;
import java.util.List;
import org.geoquilt.data.format.Json;
import org.geoquilt.data.type.Collation;

/** PostgreSQL's order and equality of {@code jsonb}: by kind, then by size, then by content. */
final class JsonOrder {
  private static final List<String> KINDS =
      List.of("null", "string", "number", "boolean", "array", "object");

  private JsonOrder() {}

  static int compare(String left, String right) {
    // PostgreSQL has a lone scalar as an array of one, which puts the empty array first of all.
    int byEmptiness = Boolean.compare(right.equals("[]"), left.equals("[]"));
    return byEmptiness != 0 ? byEmptiness : compareNested(left, right);
  }

  private static int compareNested(String left, String right) {
    String kind = Json.kind(left);
    int byKind = Integer.compare(KINDS.indexOf(kind), KINDS.indexOf(Json.kind(right)));
    if (byKind != 0) {
      return byKind;
    }
    return switch (kind) {
      case "string" -> Collation.compare(Json.uncheckedText(left), Json.uncheckedText(right));
      case "number" -> new BigDecimal(left).compareTo(new BigDecimal(right));
      case "array", "object" ->
          compareMembers(Json.uncheckedMembers(left), Json.uncheckedMembers(right));
      default -> left.compareTo(right);
    };
  }

  private static int compareMembers(List<Json.Member> left, List<Json.Member> right) {
    int order = Integer.compare(left.size(), right.size());
    for (int at = 0; order == 0 && at < left.size(); at++) {
      String key = left.get(at).key();
      order = key == null ? 0 : Collation.compare(key, right.get(at).key());
      order = order != 0 ? order : compareNested(left.get(at).value(), right.get(at).value());
    }
    return order;
  }

  /** The same text exactly for equal values: that of the value, less the scales of its numbers. */
  static String key(String value) {
    String kind = Json.kind(value);
    if (value.indexOf('.') < 0 || kind.equals("string")) {
      return value;
    }
    return kind.equals("number")
        ? new BigDecimal(value).stripTrailingZeros().toPlainString()
        : Json.join(
            kind.equals("object"),
            Json.uncheckedMembers(value).stream()
                .map(each -> new Json.Member(each.key(), key(each.value()))));
  }
}
