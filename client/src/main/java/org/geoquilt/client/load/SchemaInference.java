package org.geoquilt.client.load;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.geoquilt.client.RowCounter;
import org.geoquilt.client.read.Heading;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.read.InputRow;
import org.geoquilt.client.read.RowVisitor;
import org.geoquilt.client.read.Spellings;
import org.geoquilt.client.read.TypeInference;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.locationtech.jts.geom.Dimension;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Point;

/**
 * Schema inference: a first reading of all the rows, which finds the columns of a table that can
 * hold them.
 */
final class SchemaInference implements RowVisitor {
  private static final Pattern NOT_FINITE = Pattern.compile("(?i)\\s*(nan|[-+]?inf(inity)?)\\s*");

  /**
   * Such as a dash, a question mark or a spreadsheet's error. Only its author knows what it means.
   */
  private static final Pattern PLACEHOLDER =
      Pattern.compile("(?i)\\s*([-\u2013\u2014.?*_]+|#[A-Z/0]+[!?]|n\\.[ad]\\.|missing|nil)\\s*");

  /**
   * Digits in groups that are as likely a telephone number, a list or an IP address as a quantity.
   */
  private static final Pattern CODE =
      Pattern.compile("\\s*(\\d{3}(\\h\\d{3}|(\\D\\d{3}){2,}+)|\\d{1,3}(\\.[12]\\d\\d){3})\\s*");

  /** A number that shows neither a code nor a quantity, such as 17 or 101,102. */
  private static final Pattern BARE_DIGITS = Pattern.compile("\\s*(\\d+|\\d{3}[,.]\\d{3})\\s*");

  /** What is known of one column. */
  private static final class Guess {
    Type type = Type.UNKNOWN;
    boolean isNamed;
    boolean hasValue;

    /** Whether it has an integer that a double would round. */
    boolean isWide;

    boolean hasNotFinite;

    /** A column with a code is one of numbers only if it also has a quantity, such as 12 500. */
    boolean hasCode;

    boolean hasQuantity;

    /** The first placeholder, with its file and place; or null. */
    String placeholder;

    /** For each file, a check of its first value that may have two meanings in some type. */
    final Map<InputFile, Consumer<Type>> doubts = new LinkedHashMap<>();

    Type settled() {
      if (hasCode && !hasQuantity) {
        return Type.TEXT;
      }
      if (hasNotFinite) {
        boolean fits = TypeInference.common(type, Type.DOUBLE) == Type.DOUBLE && !isWide;
        return fits && type != Type.UNKNOWN ? Type.DOUBLE : Type.TEXT;
      }
      return type == Type.DOUBLE && isWide ? Type.NUMERIC : type == Type.UNKNOWN ? Type.TEXT : type;
    }
  }

  private final RowCounter progress;
  private final Map<String, Guess> guesses = new LinkedHashMap<>();
  private final Set<Dimensions> dimensions = EnumSet.noneOf(Dimensions.class);
  private final Set<String> unusedTextColumns = new HashSet<>();

  private boolean located;
  private boolean points;
  private boolean otherShapes;
  private boolean spherical;

  /** Whether a file that does not declare spherical edges has a line or a polygon. */
  private boolean planarEdges;

  private long rows;

  private InputFile file;
  private ColumnNaming.OfFile naming;
  private Heading heading;
  private List<Guess> ofFields;

  SchemaInference(List<InputFile> files, RowCounter progress) {
    this.progress = progress;
    files.forEach(each -> unusedTextColumns.addAll(each.hints().values().textColumns()));
    ColumnNaming ofAll = new ColumnNaming(Set.of());
    for (InputFile next : files) {
      file = next;
      naming = ofAll.nextFile();
      file.read(this);
    }
    if (!unusedTextColumns.isEmpty()) {
      throw new IllegalArgumentException(
          "--text names " + unusedTextColumns + ", but the columns are " + guesses.keySet());
    }
    guesses.forEach(SchemaInference::requireCertain);
  }

  private static void requireCertain(String column, Guess guess) {
    Type type = guess.settled();
    if (guess.placeholder != null && type != Type.TEXT) {
      throw new IllegalArgumentException(
          ("%s stands among the %s values of %s; give it with --null if it means NULL, or keep the"
                  + " column as it is written with --text %3$s")
              .formatted(guess.placeholder, type.sqlName(), column));
    }
    guess.doubts.forEach((file, check) -> file.blame(() -> check.accept(type)));
  }

  long rows() {
    return rows;
  }

  /** Further spatial columns come after the geometry, since the first one places the rows. */
  List<Column> columns(int srid) {
    List<Column> columns = new ArrayList<>();
    List<Column> spatial = new ArrayList<>();
    guesses.forEach(
        (name, guess) -> {
          if (guess.isNamed || guess.hasValue || guesses.size() == 1) {
            Type type = guess.settled();
            (type.isSpatial() ? spatial : columns).add(new Column(name, type));
          }
        });
    if (located) {
      boolean isGeography = spherical && !planarEdges && Geometries.canBeGeography(srid);
      Type type = isGeography ? Type.GEOGRAPHY : Type.GEOMETRY;
      columns.add(new Column(ColumnNaming.GEOMETRY, type, modifiers(srid), false));
    }
    columns.addAll(spatial);
    return columns;
  }

  /** Only points get their own kind: a later file may have a multi-part line or polygon. */
  private List<String> modifiers(int srid) {
    if (dimensions.size() > 1) {
      return List.of();
    }
    String suffix = dimensions.stream().map(Dimensions::suffix).findAny().orElse("");
    return List.of((points && !otherShapes ? "Point" : "Geometry") + suffix, String.valueOf(srid));
  }

  @Override
  public void heading(Heading heading) {
    if (heading.doubt() != null) {
      throw new IllegalArgumentException(heading.doubt());
    }
    this.heading = heading;
    located |= heading.located();
    spherical |= heading.declaredShape() == Type.GEOGRAPHY;
    List<String> names = naming.of(heading.fields());
    List<String> textColumns = file.hints().values().textColumns();
    ofFields = new ArrayList<>();
    for (String name : names) {
      Column field = heading.field(ofFields.size());
      Guess guess = guesses.computeIfAbsent(name, _ -> new Guess());
      boolean isText = textColumns.contains(name) || textColumns.contains(field.name());
      unusedTextColumns.remove(name);
      unusedTextColumns.remove(field.name());
      guess.type = TypeInference.common(guess.type, isText ? Type.TEXT : field.type());
      guess.isNamed |= !field.name().isBlank();
      ofFields.add(guess);
    }
  }

  @Override
  public void row(InputRow row) {
    rows++;
    progress.row();
    try {
      note(row.shape().get());
    } catch (SqlException _) {
      // The second reading reports it.
      return;
    }
    for (int at = 0; at < ofFields.size(); at++) {
      String value = row.values().get(at);
      if (value != null) {
        ofFields.get(at).hasValue |= !value.isBlank();
        if (ofFields.get(at).type != Type.TEXT) {
          note(ofFields.get(at), at, value, row.place());
        }
      }
    }
  }

  private void note(Guess guess, int at, String value, String place) {
    Type type = heading.field(at).type();
    Spellings spellings = file.spellings();
    if (type == Type.UNKNOWN) {
      type = spellings.typeOf(heading, at, value);
      if (type == Type.TEXT && NOT_FINITE.matcher(value).matches()) {
        guess.hasNotFinite = true;
        return;
      }
      if (type == Type.TEXT && heading.csv() != null && PLACEHOLDER.matcher(value).matches()) {
        if (guess.placeholder == null) {
          guess.placeholder = "%s: %s: \"%s\"".formatted(file.path(), place, value);
        }
        return;
      }
      guess.type = TypeInference.common(guess.type, type);
      if (!guess.hasQuantity && TypeInference.isNumber(type)) {
        noteGroups(guess, value);
      }
    }
    if (type == Type.BIGINT && value.length() > TypeInference.EXACT_DIGITS) {
      guess.isWide |= !TypeInference.survivesDouble(value.replaceAll("[^-\\d]", ""));
    }
    if (!guess.doubts.containsKey(file) && Spellings.mayBeUnclear(value, type)) {
      Heading ofValue = heading;
      guess.doubts.put(
          file, settled -> spellings.requireCertain(ofValue, at, value, settled, place));
    }
  }

  private static void noteGroups(Guess guess, String number) {
    if (!BARE_DIGITS.matcher(number).matches()) {
      boolean isCode = CODE.matcher(number).matches();
      guess.hasCode |= isCode;
      guess.hasQuantity |= !isCode;
    }
  }

  private void note(Geometry shape) {
    if (shape != null) {
      dimensions.add(Dimensions.of(shape));
      points |= shape instanceof Point;
      otherShapes |= !(shape instanceof Point);
      planarEdges |=
          heading.declaredShape() != Type.GEOGRAPHY && shape.getDimension() > Dimension.P;
    }
  }
}
