package org.geoquilt.session.system;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.type.Type;
import org.geoquilt.session.system.PgRelation.Attribute;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;

/**
 * What a geometry column's checks say of its shapes. Before it had type modifiers, PostGIS wrote
 * such checks as {@code st_srid(geom) = 27700}, and its catalog still reads them.
 */
record ShapeConstraints(Attribute attribute) {
  /** Its type's, or else its check's, or 0. */
  int srid() {
    int declared = CatalogType.shape(attribute.column()).srid();
    return declared != 0
        ? declared
        : find("st_srid", "(\\d{1,6})").map(Integer::parseInt).orElse(0);
  }

  Optional<String> type() {
    return find("geometrytype", "'([A-Z]+)'(?: :: text)?");
  }

  Optional<Integer> dimensions() {
    return find("st_ndims", "([234])").map(Integer::parseInt);
  }

  /** The pattern's one group, in a check that this function of the column equals it. */
  private Optional<String> find(String function, String value) {
    Pattern check = Pattern.compile(function + " \\$1 = " + value + "(?: or \\$1 is null)?");
    return attribute.relation().rules().stream()
        .filter(
            rule -> rule instanceof TableRule.Check && attribute.column().type() == Type.GEOMETRY)
        .map(rule -> check.matcher(bare(((TableRule.Check) rule).condition())))
        .filter(Matcher::matches)
        .map(found -> found.group(1))
        .findFirst();
  }

  /** Without brackets and schemas, and with $1 for the column. */
  private String bare(String condition) {
    List<Token> tokens =
        Lexer.tokens(condition).stream()
            .filter(token -> !token.is("(") && !token.is(")"))
            .map(
                token ->
                    token.names(attribute.column().name())
                        ? new Token(Token.Kind.PARAMETER, "1")
                        : token)
            .toList();
    return Token.written(tokens).replace("public . ", "").strip();
  }
}
