package org.geoquilt.client.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.client.read.ValueOptions;

/**
 * Fingerprints of a load's files and options, which tell the same command from another. They are
 * stored with labels, so a command that an earlier release accepted must keep its fingerprint.
 */
final class InputDigest {
  /** These are 128 bits. A label's record is kept for good, so it should be short. */
  private static final int DIGITS = 32;

  private InputDigest() {}

  /** Returns the digest that a load of one writer stores with its label. */
  static String of(FileLoad load) {
    String all =
        String.join(
            "\0",
            load.table(),
            Boolean.toString(load.replace()),
            Boolean.toString(load.makeValid()),
            content(load, load.files()) + leniency(load));
    return Hashing.sha256().hashString(all, UTF_8).toString().substring(0, DIGITS);
  }

  /** Describes the bytes of some of the load's files, and how they are read. */
  static String content(FileLoad load, List<InputFile> files) {
    StringJoiner content = new StringJoiner("\0").add(Integer.toString(load.srid()));
    for (InputFile file : files) {
      InputOptions hints = file.hints();
      Stream.of(hints.srid(), hints.wkt(), hints.longitude(), hints.latitude())
          .forEach(hint -> content.add(Objects.toString(hint, "")));
      content.add(hashOf(file));
      optionalParts(file).forEach(content::add);
    }
    return content.toString();
  }

  /** Each is left out at its default, so that a later option changes no earlier fingerprint. */
  private static Stream<String> optionalParts(InputFile file) {
    ValueOptions values = file.hints().values();
    return Stream.of(
            part("header-line", values.headerLine()),
            part("date-order", values.dateOrder()),
            part("decimal-mark", values.decimalMark()),
            part("layer", file.hints().layer()),
            part("encoding", file.hints().encoding()),
            part("bbox", file.hints().box()),
            part("round", values.round() ? true : null),
            part("no-geometry", file.hints().noGeometry() ? true : null),
            values.nulls().stream().flatMap(text -> part("null", text)),
            values.textColumns().stream().flatMap(column -> part("text", column)),
            file.partitionKeys().entrySet().stream()
                .flatMap(
                    key -> part("key", key.getKey() + "=" + Objects.toString(key.getValue(), ""))))
        .flatMap(parts -> parts);
  }

  private static Stream<String> part(String name, Object value) {
    return Stream.ofNullable(value).map(given -> name + "=" + given);
  }

  /** Says which rows the load may set aside. */
  static String leniency(FileLoad load) {
    return load.rejects() == null ? "" : load.makeValid() ? "\0rejects beyond repair" : "\0rejects";
  }

  private static String hashOf(InputFile file) {
    try {
      return file.contentHash();
    } catch (IOException | UncheckedIOException e) {
      throw new IllegalArgumentException(file.name() + ": " + e.getMessage(), e);
    }
  }
}
