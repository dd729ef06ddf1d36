package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An export has its rows in the order of loading, whether or not its tables have shapes. */
class ExportOrderTest extends FileCases {
  @ParameterizedTest
  @CsvSource({"SELECT id FROM t", "SELECT id FROM t WHERE id IN (SELECT id FROM t)"})
  void testTableWithoutShapesComesAsItWasLoaded(String query) throws Exception {
    List<String> ids = IntStream.range(0, 500).mapToObj(at -> "" + at * 37 % 500).toList();
    workspace.load("t", file("id\n" + String.join("\n", ids) + "\n"));
    assertThat(workspace.csv(query)).containsExactlyElementsOf(ids);
  }
}
