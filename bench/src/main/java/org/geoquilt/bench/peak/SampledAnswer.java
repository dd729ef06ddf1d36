package org.geoquilt.bench.peak;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.stream.LongStream;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasQuery;
import org.geoquilt.bench.atlas.QueryParameters;

/**
 * What a server answered, and the writes in the snapshot that it read. As a file of properties, it
 * can be checked on another machine, without the server.
 */
record SampledAnswer(
    AtlasQuery query, QueryParameters parameters, AppliedWrites snapshot, String text) {
  void write(Atlas atlas, Path file) throws IOException {
    Properties fields = new Properties();
    fields.setProperty("atlas", describe(atlas));
    fields.setProperty("query", query.name());
    fields.setProperty("day", Integer.toString(parameters.day()));
    fields.setProperty("species", Integer.toString(parameters.species()));
    fields.setProperty("x", Integer.toString(parameters.x()));
    fields.setProperty("y", Integer.toString(parameters.y()));
    fields.setProperty("lateLoads", Integer.toString(snapshot.lateLoads()));
    fields.setProperty("feedLoads", formatNumbers(snapshot.feedLoads()));
    fields.setProperty("correctedIds", formatNumbers(snapshot.correctedIds()));
    fields.setProperty("text", text);
    try (OutputStream out = Files.newOutputStream(file)) {
      fields.store(out, "An answer for `geoquilt bench check-samples`");
    }
  }

  static SampledAnswer read(Atlas atlas, Path file) throws IOException {
    Properties fields = new Properties();
    try (InputStream in = Files.newInputStream(file)) {
      fields.load(in);
      return parse(atlas, fields);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + " cannot be checked: " + e.getMessage(), e);
    }
  }

  private static SampledAnswer parse(Atlas atlas, Properties fields) {
    if (!field(fields, "atlas").equals(describe(atlas))) {
      throw new IllegalArgumentException("it is of another Atlas; give " + field(fields, "atlas"));
    }
    List<Write> writes =
        AppliedWrites.smallWrites(numbers(fields, "feedLoads"), numbers(fields, "correctedIds"))
            .toList();
    return new SampledAnswer(
        AtlasQuery.valueOf(field(fields, "query")),
        new QueryParameters(
            number(fields, "day"),
            number(fields, "species"),
            number(fields, "x"),
            number(fields, "y")),
        new AppliedWrites(atlas, number(fields, "lateLoads"), writes),
        field(fields, "text"));
  }

  private static String describe(Atlas atlas) {
    return "--scale "
        + atlas.scale()
        + " --seed "
        + atlas.seed()
        + " --feed-thinning "
        + atlas.feedThinning();
  }

  private static String formatNumbers(LongStream numbers) {
    return numbers.mapToObj(Long::toString).collect(joining(","));
  }

  private static LongStream numbers(Properties fields, String name) {
    return Splitter.on(',')
        .omitEmptyStrings()
        .splitToStream(field(fields, name))
        .mapToLong(Long::parseLong);
  }

  private static int number(Properties fields, String name) {
    return Integer.parseInt(field(fields, name));
  }

  private static String field(Properties fields, String name) {
    String value = fields.getProperty(name);
    if (value == null) {
      throw new IllegalArgumentException("it lacks the property " + name);
    }
    return value;
  }
}
