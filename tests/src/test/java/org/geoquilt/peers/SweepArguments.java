package org.geoquilt.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.io.Resources;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.function.SpatialSignature;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.peers.SweepCall.Literal;

/**
 * The arguments that the sweep tries: every odd shape, or every pair of them, with a few values of
 * each other parameter. A parameter of a type without samples fails the test.
 */
final class SweepArguments {
  /** How many settings of the other parameters go with each pair of shapes. */
  private static final int SETTINGS_OF_PAIRS = 2;

  private static final List<String> REALS = List.of("0.25", "0.75", "2", "0", "1", "-1");
  private static final List<String> INTEGERS = List.of("1", "0", "2", "3", "-1", "5");

  private static final String[] EDGES_OF_THE_MAP = {
    "POINT(180.00000000000003 10)",
    "POINT(-180 -90.00000000000001)",
    "POINT(190 100)",
    "POINT(-540 270)"
  };

  private final List<String> reals;
  private final List<String> integers;
  private final List<String> all = new ArrayList<>();
  private final List<String> few = new ArrayList<>();

  /** The odd shapes, and ordinary numbers. */
  static SweepArguments odd() throws IOException {
    return new SweepArguments(
        Resources.readLines(Resources.getResource(SweepArguments.class, "odd_shapes.txt"), UTF_8),
        REALS,
        INTEGERS);
  }

  /** The shapes are lines in the form of {@code odd_shapes.txt}. */
  SweepArguments(List<String> shapes, List<String> reals, List<String> integers) {
    this.reals = reals;
    this.integers = integers;
    for (String line : shapes) {
      if (!line.isBlank() && !line.startsWith("--")) {
        String text = line.replace("* ", "");
        all.add(text.startsWith("SRID") ? text : "SRID=4326;" + text);
        if (line.startsWith("*")) {
          few.add(all.getLast());
        }
      }
    }
  }

  List<SweepCall> calls(SpatialSignature signature) {
    List<Type> types = signature.parameters();
    if (types.contains(Type.RECORD) || types.contains(Type.RECORD_ARRAY)) {
      return List.of(); // A row has no literal. The analysts' queries cover those.
    }
    boolean paired = types.stream().filter(SweepArguments::holdsShapes).count() > 1;
    List<List<Literal>> samples =
        IntStream.range(0, types.size()).mapToObj(i -> samples(signature, i, paired)).toList();
    List<Integer> crossed = new ArrayList<>();
    int settings = 1;
    for (int i = 0; i < types.size(); i++) {
      if (holdsShapes(types.get(i))) {
        crossed.add(i);
      } else {
        settings = Math.max(settings, samples.get(i).size());
      }
    }
    List<SweepCall> calls = new ArrayList<>();
    for (List<Literal> shapes : Lists.cartesianProduct(Lists.transform(crossed, samples::get))) {
      for (int setting = 0;
          setting < (paired ? Math.min(settings, SETTINGS_OF_PAIRS) : settings);
          setting++) {
        // Parameters of one type are a step apart in its samples, so that they differ.
        List<Literal> arguments = new ArrayList<>();
        for (int i = 0; i < types.size(); i++) {
          int step = i - types.indexOf(types.get(i));
          arguments.add(
              crossed.contains(i)
                  ? shapes.get(crossed.indexOf(i))
                  : samples.get(i).get((setting + step) % samples.get(i).size()));
        }
        calls.add(new SweepCall(signature.name(), arguments));
      }
    }
    return calls;
  }

  /** The rows of an aggregate: each marked shape alone, and each pair of them around a NULL. */
  List<Literal> groups() {
    return arrays(few);
  }

  private static boolean holdsShapes(Type type) {
    return type.isSpatial() || type == Type.GEOMETRY_ARRAY;
  }

  private List<Literal> samples(SpatialSignature signature, int position, boolean paired) {
    Type type = signature.parameters().get(position);
    if (type == Type.GEOMETRY_ARRAY) {
      return arrays(paired ? few : all);
    }
    List<String> texts =
        switch (type) {
          case GEOMETRY -> all;
          case GEOGRAPHY ->
              paired ? few : Stream.concat(all.stream(), Stream.of(EDGES_OF_THE_MAP)).toList();
          case DOUBLE ->
              signature.parameters().getFirst() == Type.GEOGRAPHY
                  ? Lists.transform(reals, SweepArguments::metres)
                  : reals;
          case INTEGER -> integers(signature.name());
          case BOOLEAN -> List.of("true", "false");
          case BOX2D ->
              List.of("BOX(1 -1,3.5 2.25)", "BOX(-9 -9,19 19)", "BOX(20 20,21 21)", "BOX(2 0,2 0)");
          case BYTEA -> printed("st_asewkb");
          case JSON, JSONB -> geoJson();
          case TEXT -> texts(signature.name(), position);
          default -> throw new AssertionError("there are no samples of " + type);
        };
    return texts.stream().map(text -> Literal.of(type, text)).toList();
  }

  /** A distance on geography that is as long as so many degrees, roughly. */
  private static String metres(String degrees) {
    return Double.toString(Double.parseDouble(degrees) * 100_000);
  }

  private List<String> integers(String function) {
    if (function.equals("st_asmvtgeom")) {
      return List.of("4096", "64", "256", "16");
    }
    if (function.equals("st_transform")) {
      return List.of("3857", "4326");
    }
    return function.matches("st_(setsrid|.*from.*|point[zm]?|makeenvelope)")
        ? List.of("4326", "0", "-1")
        : integers;
  }

  private List<String> texts(String function, int position) {
    return switch (function) {
      case "st_asbinary", "st_asewkb", "st_ashexewkb" -> List.of("XDR", "NDR");
      case "st_buffer" ->
          List.of("endcap=flat join=mitre", "endcap=square quad_segs=4", "quad_segs=x", "round");
      case "st_askml" -> List.of("", "kml");
      case "st_makevalid" ->
          List.of("method=structure", "method=structure keepcollapsed=true", "method=x");
      case "st_relate" -> List.of("T********", "FF*FF****");
      case "st_relatematch" -> List.of("101202FFF", "TTTTTTFFF", "1*1", "FF*FF****");
      case "st_lengthspheroid", "st_distancespheroid" ->
          List.of("SPHEROID[\"WGS 84\",6378137,298.257223563]");
      case "st_transform" -> List.of("EPSG:4326", "EPSG:3857");
      case "st_geomfromgeojson" -> geoJson();
      default -> {
        if (position > 0) {
          throw new AssertionError("there are no samples of text for " + function);
        }
        yield all;
      }
    };
  }

  private List<String> geoJson() {
    Stream<String> odd =
        Stream.of("Point", "LineString", "Polygon", "MultiPoint", "MultiLineString", "MultiPolygon")
            .flatMap(
                type ->
                    Stream.of(
                            "[]",
                            "[[]]",
                            "[[[]]]",
                            "[1]",
                            "[1,2,3,4]",
                            "[[1,2],[3,4,5]]",
                            "[[],[1,2],[3,4]]",
                            "null",
                            "7")
                        .map(
                            value ->
                                "{\"type\":\"%s\",\"coordinates\":%s}".formatted(type, value)));
    return Stream.concat(
            printed("st_asgeojson").stream().filter(json -> !json.matches(".*(NaN|Infinity).*")),
            odd)
        .toList();
  }

  /** The shapes as an output function writes them, which is itself compared. */
  private List<String> printed(String function) {
    return all.stream()
        .map(text -> new SweepCall(function, List.of(Literal.of(Type.GEOMETRY, text))).evaluate())
        .filter(answer -> answer.state() == null)
        .map(Answer::text)
        .toList();
  }

  private static List<Literal> arrays(List<String> texts) {
    List<Literal> shapes = texts.stream().map(text -> Literal.of(Type.GEOMETRY, text)).toList();
    Literal none = new Literal("NULL::geometry", new Expr.Constant(null, Type.GEOMETRY));
    List<Literal> arrays = new ArrayList<>(List.of(Literal.array(none)));
    for (Literal one : shapes) {
      arrays.add(Literal.array(one));
      shapes.forEach(other -> arrays.add(Literal.array(one, none, other)));
    }
    return arrays;
  }
}
