package org.geoquilt.data.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Interval;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.plan.Plan;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.locationtech.jts.geom.Geometry;

class RecordCodecTest {
  private sealed interface Tree {}

  private record Leaf(Object value, Type type) implements Tree {}

  private record Branch(List<Tree> children, Optional<String> name) implements Tree {}

  private record Assorted(
      boolean flag,
      int small,
      Long large,
      Set<Integer> numbers,
      Map<String, KeyRanges> ranges,
      Duration duration,
      Instant instant) {}

  private record OtherLeaf(Object value, String type) {}

  /** Its making fails, as any may at a checkpoint. */
  private record Interrupted(String state) {
    static final AtomicBoolean STOPS = new AtomicBoolean();

    Interrupted {
      if (STOPS.getAndSet(false)) {
        throw new SqlException(SqlState.valueOf(state), "stopped");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"QUERY_CANCELED, 57014", "UNAVAILABLE, 58000", "FEATURE_NOT_SUPPORTED, XX001"})
  void aStopIsNoDamage(String state, String reported) {
    RecordCodec<Interrupted> codec = RecordCodec.of(Interrupted.class);
    byte[] bytes = codec.encode(new Interrupted(state));
    Interrupted.STOPS.set(true);
    assertThatThrownBy(() -> codec.decode(bytes))
        .isInstanceOfSatisfying(
            SqlException.class, e -> assertThat(e.state().code()).isEqualTo(reported));
  }

  private static <T> T roundTrip(Class<T> type, T value) {
    return RecordCodec.of(type).decode(RecordCodec.of(type).encode(value));
  }

  private static byte[] encode(Vector vector) {
    return RecordCodec.of(Batch.class).encode(new Batch(vector.size(), List.of(vector)));
  }

  private static void assertSurvives(Vector vector) {
    Vector copy = RecordCodec.of(Batch.class).decode(encode(vector)).column(0);
    assertThat(values(copy)).isEqualTo(values(vector));
  }

  private static List<Object> values(Vector vector) {
    return IntStream.range(0, vector.size()).mapToObj(vector::get).toList();
  }

  private static Tree tree() {
    List<Tree> leaves =
        Arrays.asList(
                null,
                Long.MIN_VALUE,
                -0.0,
                Double.NaN,
                "Ærø",
                new BigDecimal("-12.3400"),
                new Interval(-1, 2, -3),
                new Box(1, 2, 3, 4),
                Arrays.asList(1L, null))
            .stream()
            .<Tree>map(value -> new Leaf(value, Type.UNKNOWN))
            .toList();
    return new Branch(List.of(new Branch(leaves, Optional.of("in"))), Optional.empty());
  }

  @Test
  void treesOfRecordsComeBackEqual() {
    Assorted assorted =
        new Assorted(
            true,
            -7,
            null,
            Set.of(1, 2),
            Map.of("all", KeyRanges.ALL, "none", KeyRanges.NONE),
            Duration.ofMillis(-3),
            Instant.parse("2027-01-04T10:00:00.123456789Z"));
    assertThat(roundTrip(Assorted.class, assorted)).isEqualTo(assorted);
    assertThat(roundTrip(Tree.class, tree())).isEqualTo(tree());
  }

  @Test
  void everyKindOfPlanHasABinaryForm() {
    assertThat(RecordCodec.of(Plan.class)).isNotNull();
  }

  @Test
  void integersOfEverySpanSurviveInTheBytesTheyNeed() {
    Random random = new Random(1);
    for (int bits = 0; bits <= Long.SIZE; bits++) {
      long mask = bits == Long.SIZE ? -1 : (1L << bits) - 1;
      long base = random.nextLong() >> 2;
      long[] values = random.longs(1000).map(value -> base + (value & mask)).toArray();
      boolean[] nulls = new boolean[values.length];
      nulls[bits] = true;
      assertSurvives(new LongVector(values, nulls));
      if (bits <= 16) {
        assertThat(encode(new LongVector(values)).length).isLessThan(1000 * (bits + 7) / 8 + 50);
      }
    }
    assertSurvives(new LongVector(new long[0]));
    assertSurvives(Vector.of(Type.DOUBLE, 1.5, null, Double.NEGATIVE_INFINITY));
  }

  @Test
  void aDictionaryTravelsWithoutItsUnusedEntries() {
    Object[] words = IntStream.range(0, 100_000).mapToObj(i -> "word " + i).toArray();
    Vector few = new ObjectVector(words).take(new int[] {5, -1, 99_999});
    Vector large = new DictionaryVector(new ObjectVector(words), new int[] {7, -1, 99_999, 7});

    assertSurvives(large);
    assertSurvives(new DictionaryVector(large, new int[] {1, 2, -1}));
    assertSurvives(new DictionaryVector(few, new int[] {-1, -1}));
    assertSurvives(Vector.constant(Type.BIGINT, 3L, 10));
    assertThat(encode(large).length).isLessThan(60);
  }

  @Test
  void aTextThatAFlatVectorRepeatsIsSentOnce() {
    Object[] rows = new Object[1000];
    Arrays.setAll(rows, row -> row % 3 == 0 ? null : "a text of some length");
    assertSurvives(new ObjectVector(rows));
    assertThat(encode(new ObjectVector(rows)).length).isLessThan(2 * rows.length);
  }

  @Test
  void aShapeThatManyRowsShareIsSentOnceAndKeepsItsSrid() {
    Geometry shape = Geometries.point(1, 2, 4326).buffer(1, 500);
    Object[] rows = new Object[100];
    Arrays.fill(rows, shape);

    byte[] bytes = encode(new ObjectVector(rows));
    Geometry copy = (Geometry) RecordCodec.of(Batch.class).decode(bytes).column(0).get(99);

    assertThat(bytes.length).isLessThan(2 * Ewkb.write(shape).length);
    assertThat(copy.equalsExact(shape)).isTrue();
    assertThat(copy.getSRID()).isEqualTo(4326);
  }

  @Test
  void anotherDeclarationIsRefused() {
    byte[] bytes = RecordCodec.of(Leaf.class).encode(new Leaf(1L, Type.BIGINT));

    assertThatThrownBy(() -> RecordCodec.of(OtherLeaf.class).decode(bytes))
        .hasMessageContaining("this version of Geoquilt cannot read");
  }

  @Test
  void bytesThatStopShortAreRefused() {
    byte[] bytes = RecordCodec.of(Tree.class).encode(tree());
    for (int length = 0; length < bytes.length; length++) {
      byte[] cut = Arrays.copyOf(bytes, length);
      assertThatThrownBy(() -> RecordCodec.of(Tree.class).decode(cut))
          .isInstanceOf(SqlException.class);
    }
  }
}
