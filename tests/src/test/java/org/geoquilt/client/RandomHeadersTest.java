package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.TestSize;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Whatever its fields are called, a load that succeeds stores every value once, and all the values
 * of a field in one column. A table's own export goes back into the columns that it came from.
 */
class RandomHeadersTest extends FileCases {
  private static final List<String> NAMES =
      List.of(
          "name", "Name", "NAME", "name_2", "Name 2", "name_2_2", "name_3", "a<1", "a>1", "a_1");

  private final List<String> written = new ArrayList<>();
  private Random random;

  /** A value tells its field, and which of that name it is in its header. */
  private List<String> valuesUnder(List<String> header) {
    List<String> values = new ArrayList<>();
    for (int at = 0; at < header.size(); at++) {
      int earlier = Collections.frequency(header.subList(0, at), header.get(at));
      values.add("f%d.%d#%d".formatted(NAMES.indexOf(header.get(at)), earlier, written.size()));
      written.add(values.getLast());
    }
    return values;
  }

  private Path csv(String name, List<String> header) throws IOException {
    return file(
        name, String.join(",", header) + "\n" + String.join(",", valuesUnder(header)) + "\n");
  }

  /** Each feature has some of the properties. */
  private Path geoJson(String name, List<String> header) throws IOException {
    StringBuilder text = new StringBuilder();
    for (int feature = 0; feature < 4; feature++) {
      boolean hasAll = feature == 0;
      List<String> some =
          header.stream().distinct().filter(_ -> hasAll || random.nextBoolean()).toList();
      List<String> values = valuesUnder(some);
      text.append(
          IntStream.range(0, some.size())
              .mapToObj(at -> "\"%s\":\"%s\"".formatted(some.get(at), values.get(at)))
              .collect(
                  Collectors.joining(
                      ",", "{\"type\":\"Feature\",\"geometry\":null,\"properties\":{", "}}\n")));
    }
    return file(name, text.toString());
  }

  /** Returns the columns of each field's values, having checked that all are there. */
  private SetMultimap<String, Integer> columnsOfFields(int copies) throws SQLException {
    SetMultimap<String, Integer> columns = HashMultimap.create();
    List<String> stored = new ArrayList<>();
    for (String row : analyst.run("TABLE t")) {
      List<String> values = Splitter.on('|').splitToList(row);
      for (int at = 0; at < values.size(); at++) {
        if (!values.get(at).isEmpty()) {
          stored.add(values.get(at));
          columns.put(values.get(at).replaceFirst("#.*", ""), at);
        }
      }
    }
    assertThat(stored)
        .containsExactlyInAnyOrderElementsOf(
            Collections.nCopies(copies, written).stream().flatMap(List::stream).toList());
    return columns;
  }

  @Test
  void testEachFieldHasOneColumnOfItsOwn() throws Exception {
    for (int seed = 0; seed < TestSize.briefOrFull(12, 60); seed++) {
      random = new Random(seed * 7919L);
      check(
          random.ints(random.nextInt(2, 8), 0, NAMES.size()).mapToObj(NAMES::get).toList(),
          random.nextBoolean());
    }
  }

  /** Few random headers have a field that is called as the column of another. */
  @ParameterizedTest
  @CsvSource({"name, false", "Name, false", "Name, true"})
  void testFieldThatIsCalledAsAnothersColumnKeepsItsOwn(String first, boolean asFeatures)
      throws Exception {
    random = new Random(1);
    check(List.of(first, "name", "name_2"), asFeatures);
  }

  /** Loads a file with the header, and another without its first field. */
  private void check(List<String> header, boolean asFeatures) throws Exception {
    written.clear();
    table(null);
    List<String> part = header.stream().distinct().skip(1).toList();
    if (asFeatures) {
      workspace.load("t", geoJson("a.json", header), geoJson("b.json", part));
    } else if (part.size() > 1) {
      workspace.load("t", csv("a.csv", header), csv("b.csv", part));
    } else {
      workspace.load("t", csv("a.csv", header));
    }
    SetMultimap<String, Integer> columns = columnsOfFields(1);
    assertThat(columns.size()).as("%s", header).isEqualTo(columns.keySet().size());
    assertThat(columns.values()).as("%s", header).doesNotHaveDuplicates();

    workspace.load("t", workspace.export("TABLE t", "own.parquet"));
    assertThat(columnsOfFields(2)).as("%s", header).isEqualTo(columns);
  }
}
