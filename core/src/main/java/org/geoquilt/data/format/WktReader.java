package org.geoquilt.data.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.runtime.HeapGuard;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.Point;

/** Reads PostGIS's text forms of a geometry straight from bytes: WKT, EWKT and hex (E)WKB. */
public final class WktReader {
  private static final int HINT_LENGTH = 40;
  public static final Pattern CURVED =
      Pattern.compile(
          "(CIRCULARSTRING|COMPOUNDCURVE|CURVEPOLYGON|MULTICURVE|MULTISURFACE|POLYHEDRALSURFACE|TRIANGLE|TIN)Z?M?");

  private final byte[] text;
  private final int start;
  private final int end;
  private final DoubleArrayList ordinates = new DoubleArrayList();
  private final HeapGuard guard = new HeapGuard();
  private int at;
  private GeometryFactory factory = Geometries.factory(0);

  /** Null until a tag or the first vertex has decided. */
  private Dimensions dimensions;

  private WktReader(byte[] text, int from, int to) {
    this.text = text;
    this.start = from;
    this.at = from;
    this.end = to;
  }

  static Geometry read(byte[] text, int from, int to) {
    return new WktReader(text, from, to).whole();
  }

  private Geometry whole() {
    boolean hasSrid = acceptWord("SRID");
    if (hasSrid) {
      expect('=');
      factory = Geometries.factory((long) number());
      expect(';');
    }
    if (peek() == '0') {
      Geometry decoded = Ewkb.read(Hex.decode(text, at, end));
      return hasSrid ? Geometries.withSrid(decoded, factory.getSRID()) : decoded;
    }
    Geometry geometry = tagged(0);
    if (peek() != 0 || at < end) {
      throw malformed("parse error - invalid geometry");
    }
    return geometry;
  }

  private Geometry tagged(int depth) {
    for (GeometryType kind : GeometryType.ALL) {
      if (acceptWord(kind.name())) {
        boolean hasZ = acceptWord("Z");
        boolean hasM = acceptWord("M");
        if (hasZ || hasM) {
          declare(Dimensions.of(hasZ, hasM));
        }
        return body(kind, depth);
      }
    }
    String rest = new String(text, at, Math.min(end - at, HINT_LENGTH), ISO_8859_1);
    Matcher curved = CURVED.matcher(rest.toUpperCase(Locale.ROOT));
    throw curved.lookingAt()
        ? SqlException.unsupported("geometry of type " + curved.group(1))
        : malformed("parse error - invalid geometry");
  }

  private Geometry body(GeometryType kind, int depth) {
    if (acceptWord("EMPTY")) {
      Geometry empty =
          switch (kind) {
            case POINT, LINESTRING, POLYGON -> factory.createEmpty(kind.ordinal());
            case MULTIPOINT, MULTILINESTRING, MULTIPOLYGON, GEOMETRYCOLLECTION ->
                kind.collect(factory, List.of());
          };
      return dimensions == null ? empty : dimensions.mark(empty);
    }
    return switch (kind) {
      case POINT -> {
        expect('(');
        Point point = barePoint();
        expect(')');
        yield point;
      }
      case LINESTRING -> Geometries.line(factory, vertices());
      case POLYGON -> Geometries.polygon(factory, list(this::vertices));
      case MULTIPOINT, MULTILINESTRING, MULTIPOLYGON, GEOMETRYCOLLECTION -> {
        Geometry collection = kind.collect(factory, list(() -> part(kind.part(), depth + 1)));
        yield dimensions == null ? collection : dimensions.mark(collection);
      }
    };
  }

  private Geometry part(GeometryType kind, int depth) {
    if (depth > Geometries.MAX_NESTING) {
      throw malformed("geometry has more than " + Geometries.MAX_NESTING + " nested collections");
    }
    if (kind == null) {
      return tagged(depth);
    }
    boolean bare = kind == GeometryType.POINT && peek() != '(' && (peek() | 0x20) != 'e';
    return bare ? barePoint() : body(kind, depth);
  }

  private <T> List<T> list(Supplier<T> element) {
    List<T> elements = new ArrayList<>();
    expect('(');
    do {
      elements.add(element.get());
    } while (accept(','));
    expect(')');
    return elements;
  }

  private Point barePoint() {
    ordinates.clear();
    vertex();
    return factory.createPoint(dimensions.vertices(ordinates.toDoubleArray()));
  }

  private CoordinateSequence vertices() {
    ordinates.clear();
    expect('(');
    do {
      vertex();
    } while (accept(','));
    expect(')');
    return dimensions.vertices(ordinates.toDoubleArray());
  }

  private void vertex() {
    int count = 0;
    while (count < 2 || (count < 4 && peek() != ',' && peek() != ')')) {
      ordinates.add(number());
      count++;
    }
    guard.took(HeapSize.VERTEX_BYTES);
    if (dimensions == null || dimensions.count() != count) {
      declare(Dimensions.of(count > 2, count > 3));
    }
  }

  private void declare(Dimensions declared) {
    if (dimensions != null && dimensions != declared) {
      throw malformed("can not mix dimensionality in a geometry");
    }
    dimensions = declared;
  }

  private double number() {
    peek();
    int from = at;
    while (at < end && text[at] > ' ' && text[at] != ',' && text[at] != ')' && text[at] != ';') {
      at++;
    }
    try {
      return NumberText.parseFloating(Type.DOUBLE, text, from, at);
    } catch (SqlException e) {
      e.rethrowIfOfTheMoment();
      throw malformed("parse error - invalid geometry");
    }
  }

  /** Skips white space. 0 at the end. */
  private byte peek() {
    at = Ascii.skipSpace(text, at, end);
    return at < end ? text[at] : 0;
  }

  private boolean accept(char symbol) {
    boolean found = peek() == symbol;
    at += found ? 1 : 0;
    return found;
  }

  private void expect(char symbol) {
    if (!accept(symbol)) {
      throw malformed("parse error - invalid geometry");
    }
  }

  private boolean acceptWord(String word) {
    peek();
    for (int i = 0; i < word.length(); i++) {
      if (at + i >= end || (text[at + i] & ~0x20) != word.charAt(i)) {
        return false;
      }
    }
    at += word.length();
    return true;
  }

  private SqlException malformed(String message) {
    int from = Math.max(start, at - HINT_LENGTH);
    String hint =
        "\"%s\" <-- parse error at position %d within geometry"
            .formatted(new String(text, from, at - from, UTF_8), at - start);
    return new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, message, hint, null);
  }
}
