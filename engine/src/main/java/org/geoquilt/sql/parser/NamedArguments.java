package org.geoquilt.sql.parser;

import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlNode;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.tree.CallSite;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.TypeName;

/** The arguments of a call, some of which may be written {@code name => value}. */
public final class NamedArguments {
  /**
   * The parameters of the functions that people call by name, with the defaults they may skip. A
   * bar parts the signatures of one function, of which the first that fits is taken.
   */
  private static final Map<String, String> PARAMETERS =
      ImmutableMap.<String, String>builder()
          .put("make_interval", "years=0 months=0 weeks=0 days=0 hours=0 mins=0 secs=0")
          .put("st_area", "geog use_spheroid")
          .put("st_length", "geog use_spheroid")
          .put("st_distance", "geog1 geog2 use_spheroid")
          .put("st_dwithin", "geog1 geog2 tolerance use_spheroid")
          .put("st_asgeojson", "geom maxdecimaldigits=9 options")
          .put("st_subdivide", "geom maxvertices")
          .put("st_clusterdbscan", "geom eps minpoints")
          .put("st_point", "xcoordinate ycoordinate srid")
          .put("st_asmvtgeom", "geom bounds extent=4096 buffer=256 clip_geom")
          .put("st_tileenvelope", "zoom x y bounds=world margin")
          .put("st_summarystats", "rast nband=1 exclude_nodata_value")
          .put(
              "st_valuecount",
              "rast nband=1 exclude_nodata_value=true searchvalue roundto|rast nband=1 exclude_nodata_value=true searchvalues=null roundto")
          .put(
              "st_value",
              "rast pt exclude_nodata_value|rast x y exclude_nodata_value|rast band x y exclude_nodata_value|rast band pt exclude_nodata_value=true resample")
          .put(
              "st_clip",
              "rast geom crop|rast geom nodataval crop|rast nband geom crop|rast nband geom nodataval crop")
          .put("st_bandnodatavalue", "rast band")
          .put("st_bandpixeltype", "rast band")
          .put("st_bandisnodata", "rast band=1 forcechecking")
          .put("st_bandmetadata", "rast band")
          .put("st_hasnoband", "rast nband")
          .buildOrThrow();

  /** The default that is written as {@code world} above. All others are literals. */
  private static final String WEB_MERCATOR_WORLD =
      "SRID=3857;LINESTRING(-20037508.342789244 -20037508.342789244,20037508.342789244 20037508.342789244)";

  private NamedArguments() {}

  /** Consumes the name before an argument, if it has one. */
  public static Optional<String> acceptName(Tokens tokens) {
    if (!tokens.atName() || !(tokens.peek(1).is("=>") || tokens.peek(1).is(":"))) {
      return Optional.empty();
    }
    String name = tokens.name();
    if (!tokens.accept("=>")) {
      tokens.expect(":", "=");
    }
    return Optional.of(name);
  }

  static List<SqlNode> parse(
      String function, Tokens tokens, NodeFactory nodes, Supplier<SqlNode> expression) {
    List<SqlNode> arguments = new ArrayList<>();
    Map<String, SqlNode> named = new LinkedHashMap<>();
    do {
      String name = acceptName(tokens).orElse(null);
      if (name != null) {
        if (named.put(name, expression.get()) != null) {
          throw new SqlException(
              SqlState.SYNTAX_ERROR, "argument name \"" + name + "\" used more than once");
        }
      } else if (named.isEmpty()) {
        arguments.add(expression.get());
      } else {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "positional argument cannot follow named argument");
      }
    } while (tokens.accept(","));
    if (!named.isEmpty() && !CallSite.isBuiltIn(function) && !PARAMETERS.containsKey(function)) {
      // Only the planner knows the parameters of a function in SQL.
      arguments.addAll(named.values());
      arguments.addFirst(nodes.untyped(function));
      return new ArrayList<>(List.of(nodes.function(CallSite.NAMED_ARGUMENTS, arguments)));
    }
    if (named.isEmpty()) {
      return arguments;
    }
    for (String signature : PARAMETERS.getOrDefault(function, "").split("\\|", -1)) {
      List<SqlNode> all = new ArrayList<>(arguments);
      if (fill(all, new HashMap<>(named), signature.split(" ", -1), nodes)) {
        return all;
      }
    }
    throw SqlException.unsupported("calling " + function + " with these named arguments");
  }

  /** Appends the named arguments and the defaults between them, and returns whether all fit. */
  private static boolean fill(
      List<SqlNode> arguments, Map<String, SqlNode> named, String[] parameters, NodeFactory nodes) {
    while (!named.isEmpty()) {
      String[] next =
          (arguments.size() < parameters.length ? parameters[arguments.size()] : "").split("=", -1);
      if (!named.containsKey(next[0]) && next.length == 1) {
        return false;
      }
      arguments.add(named.containsKey(next[0]) ? named.remove(next[0]) : literal(next[1], nodes));
    }
    return true;
  }

  private static SqlNode literal(String text, NodeFactory nodes) {
    return switch (text) {
      case "world" -> nodes.untyped(WEB_MERCATOR_WORLD);
      case "true" -> nodes.truth(true);
      case "null" -> nodes.cast(nodes.untyped(null), new TypeName("float8", List.of(), true));
      default -> nodes.number(text);
    };
  }
}
