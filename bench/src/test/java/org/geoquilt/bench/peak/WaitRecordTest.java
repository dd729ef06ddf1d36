package org.geoquilt.bench.peak;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.geoquilt.bench.peak.WaitRecord.Entry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WaitRecordTest {
  private static final int LENGTH = 180;

  @TempDir Path directory;
  private final ByteArrayOutputStream printed = new ByteArrayOutputStream();
  private final PrintStream out = new PrintStream(printed, true, UTF_8);

  private Path save(int machine, int machines, Instant start, List<Entry> entries)
      throws IOException {
    Path file = Files.createTempFile(directory, "waits", "");
    new WaitRecord(machine, machines, LENGTH, start, entries).write(file);
    return file;
  }

  private static Entry draw(Random random) {
    double due = random.nextDouble(LENGTH);
    boolean missed = random.nextInt(150) == 0;
    return new Entry(
        RequestClass.values()[random.nextInt(RequestClass.values().length)],
        due,
        missed ? Double.POSITIVE_INFINITY : due + random.nextExponential() / 10,
        missed && random.nextBoolean(),
        random.nextInt(20) == 0);
  }

  @Test
  void testSeveralMachinesGiveTheTableOfOne() throws IOException {
    Random random = new Random(5);
    WaitTable whole = new WaitTable(LENGTH, out);
    List<Path> files = new ArrayList<>();
    for (int machine = 3; machine >= 1; machine--) {
      List<Entry> entries = Stream.generate(() -> draw(random)).limit(1000L * machine).toList();
      entries.forEach(entry -> whole.add(entry, 0));
      files.add(save(machine, 3, Instant.EPOCH, entries));
    }
    whole.print();
    String table = printed.toString(UTF_8);
    printed.reset();

    assertThat(WaitRecord.printAll(files, 0, out)).isTrue();

    assertThat(printed.toString(UTF_8)).startsWith(table).contains("PEAK " + whole.summary());
  }

  @Test
  void testMinutesMayBeginLater() throws IOException {
    List<Entry> entries =
        List.of(
            new Entry(RequestClass.QUERY, 10, 40, false, false),
            new Entry(RequestClass.QUERY, 80, 80.5, false, false));

    WaitRecord.printAll(List.of(save(1, 1, Instant.EPOCH, entries)), 30, out);

    assertThat(printed.toString(UTF_8)).containsPattern(" 1  query +1 ").contains("worst=0.500");
  }

  @Test
  void testRunThatIsNotWholeDoesNotPass() throws IOException {
    Path first = save(1, 2, Instant.EPOCH, List.of(draw(new Random(1))));
    Path late = save(2, 2, Instant.EPOCH.plusSeconds(30), List.of());

    assertThat(WaitRecord.printAll(List.of(first, late), 0, out)).isFalse();
    assertThatThrownBy(() -> WaitRecord.printAll(List.of(first, first), 0, out))
        .hasMessageContaining("the run had 2 machines");
    Files.write(first, Files.readAllLines(first).subList(0, 2));
    assertThatThrownBy(() -> WaitRecord.printAll(List.of(first, late), 0, out))
        .hasMessageContaining("no whole file");
  }
}
