package org.geoquilt.expression.function.text;

import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.geoquilt.data.format.Keywords;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.RecordFields;

/**
 * Functions that tools call in their queries of PostgreSQL's catalogs, and that need no session.
 */
public final class CatalogValueFunctions {
  private CatalogValueFunctions() {}

  public static void defineIn(FunctionRegistry registry) {
    registry
        .defineSet("pg_get_keywords")
        .returns(
            Type.RECORD_ARRAY,
            _ ->
                Keywords.categories().entrySet().stream()
                    .map(each -> RecordFields.KEYWORD.of(each.getKey(), each.getValue()))
                    .toList());
    registry
        .define("subscript", Type.NAME, Type.INTEGER)
        .returns(Type.CHAR, row -> characterAt(row.text(0), (int) row.integer(1)));
    registry
        .define("oidvectortypes", Type.OID_ARRAY)
        .returns(
            Type.TEXT,
            row ->
                row.array(0).stream()
                    .map(
                        oid ->
                            Optional.ofNullable((Long) oid)
                                .flatMap(known -> Type.withOid(known.intValue()))
                                .map(Type::sqlName)
                                .orElse("???"))
                    .collect(Collectors.joining(", ")));
    registry
        .defineSet("pg_options_to_table", Type.TEXT_ARRAY)
        .returns(
            Type.RECORD_ARRAY,
            row ->
                row.array(0).stream()
                    .filter(Objects::nonNull)
                    .map(each -> option((String) each))
                    .toList());
  }

  /** A name can be read as an array that starts at 0. */
  private static String characterAt(String name, int index) {
    return index < 0 || index >= name.length() ? null : Character.toString(name.codePointAt(index));
  }

  private static Object option(String text) {
    String[] parts = text.split("=", 2);
    return RecordFields.OPTION.of(parts[0], parts.length > 1 ? parts[1] : null);
  }
}
