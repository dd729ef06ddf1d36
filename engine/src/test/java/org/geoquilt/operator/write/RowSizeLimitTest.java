package org.geoquilt.operator.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ContiguousSet;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.LazyVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.plan.RowConstraints;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that no write stores a row that a backup has no memory for. */
class RowSizeLimitTest {
  private static final int MEBIBYTE = 1 << 20;
  private static final int MOST_MEBIBYTES =
      (int) Math.min(512, Runtime.getRuntime().maxMemory() / 16 / MEBIBYTE);

  /** Checks a row whose columns all share one text, so that the test needs little memory. */
  private static Batch finish(int width, String text) {
    return finish(width, Vector.constant(Type.TEXT, text, 1));
  }

  private static Batch finish(int width, Vector column) {
    List<Column> columns = Collections.nCopies(width, new Column("c", Type.TEXT, List.of(), false));
    return new ConstraintChecker(new RowConstraints("notes", columns, Map.of(), List.of()))
        .finish(new Batch(1, Collections.nCopies(width, column)));
  }

  @Test
  void testRowJustUnderTheLimitIsAccepted() {
    assertThat(finish(MOST_MEBIBYTES - 1, "a".repeat(MEBIBYTE)).size()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ab", "\n", "\u00e9"})
  void testRowIsMeasuredAsABackupWritesIt(String twoBytes) {
    assertThatThrownBy(() -> finish(MOST_MEBIBYTES + 1, twoBytes.repeat(MEBIBYTE / 2)))
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.state()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED));
  }

  @Test
  void testNumbersInAnArrayAreMeasuredByTheirDigits() {
    List<Column> columns = List.of(new Column("c", Type.NUMERIC_ARRAY, List.of(), false));
    ConstraintChecker checker =
        new ConstraintChecker(new RowConstraints("numbers", columns, Map.of(), List.of()));
    for (String number : List.of("1e2000", "1e-2000")) {
      List<BigDecimal> array = Collections.nCopies(MOST_MEBIBYTES * 1024, new BigDecimal(number));
      assertThatThrownBy(
              () ->
                  checker.finish(
                      new Batch(1, List.of(Vector.constant(Type.NUMERIC_ARRAY, array, 1)))))
          .hasMessageContaining("is longer than");
    }
  }

  @Test
  void testValuesThatComeFromAStoredRowCount() {
    Vector unread =
        new LazyVector() {
          @Override
          protected Vector load() {
            return Vector.of(Type.TEXT, "a".repeat(MEBIBYTE));
          }

          @Override
          public int size() {
            return 1;
          }

          @Override
          public Vector take(int[] rows) {
            return this;
          }
        };
    for (Vector column : List.of(unread, new DictionaryVector(unread, new int[1]))) {
      assertThatThrownBy(() -> finish(MOST_MEBIBYTES + 1, column))
          .hasMessageContaining("is longer than");
    }
  }

  @Test
  void testRowOverTheLimitTakesOnlyShortNewValues() {
    int width = MOST_MEBIBYTES + 2;
    List<Column> columns = Collections.nCopies(width, new Column("c", Type.TEXT, List.of(), false));
    ConstraintChecker checker =
        new ConstraintChecker(
            new RowConstraints("notes", columns, Map.of(), List.of())
                .carrying(ContiguousSet.closedOpen(1, width)));
    List<Vector> values =
        new ArrayList<>(Collections.nCopies(width, Vector.of(Type.TEXT, "a".repeat(MEBIBYTE))));
    assertThatThrownBy(() -> checker.finish(new Batch(1, values)))
        .hasMessageContaining("is longer than");

    values.set(0, Vector.of(Type.TEXT, "checked"));
    assertThat(checker.finish(new Batch(1, values)).size()).isEqualTo(1);
  }

  @Test
  void testArrayOfLettersIsMeasuredByItsObjects() {
    List<String> letters = Collections.nCopies(MOST_MEBIBYTES * MEBIBYTE / 8, "a");
    assertThatThrownBy(() -> finish(1, Vector.constant(Type.TEXT_ARRAY, letters, 1)))
        .hasMessageContaining("is longer than");
  }
}
