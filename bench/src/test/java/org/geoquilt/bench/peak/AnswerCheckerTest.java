package org.geoquilt.bench.peak;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasQuery;
import org.geoquilt.bench.atlas.QueryParameters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AnswerCheckerTest {
  private static final Atlas ATLAS = new Atlas(0.00025, 1);

  /** An Atlas's first rows count as so many late loads. */
  private static final int FIRST_ROWS = 2000;

  private final AnswerChecker checker = new AnswerChecker(ATLAS, System.out);

  @TempDir Path directory;

  /** Saves PostGIS's answer for the first rows, as if its snapshot had also held some writes. */
  private Path save(Write... writes) throws IOException {
    AppliedWrites snapshot = new AppliedWrites(ATLAS, FIRST_ROWS, List.of(writes));
    String text = AtlasQuery.LAND_USE.expected(ATLAS.scale()).orElseThrow();
    Path file = directory.resolve("sample");
    new SampledAnswer(AtlasQuery.LAND_USE, QueryParameters.CHECKED, snapshot, text)
        .write(ATLAS, file);
    return file;
  }

  @Test
  void testRightAnswerPasses() throws IOException {
    assertThat(checker.checkFiles(List.of(save()))).isTrue();
  }

  @Test
  void testAnswerThatLacksLoadOfItsSnapshotFails() throws IOException {
    assertThat(checker.checkFiles(List.of(save(new Write.FeedLoad(1))))).isFalse();
  }

  @Test
  void testFileKeepsEveryKindOfWrite() throws IOException {
    Path file =
        save(new Write.FeedLoad(3), new Write.Correction(1L << 36), new Write.LateLoad(FIRST_ROWS));

    SampledAnswer read = SampledAnswer.read(ATLAS, file);

    assertThat(read.parameters()).isEqualTo(QueryParameters.CHECKED);
    assertThat(read.snapshot().feedLoads()).containsExactly(3L);
    assertThat(read.snapshot().correctedIds()).containsExactly(1L << 36);
    assertThat(read.snapshot().lateLoads()).isEqualTo(FIRST_ROWS + 1);
  }

  @Test
  void testRefusesSampleOfAnotherSeed() throws IOException {
    List<Path> files = List.of(save());
    AnswerChecker other = new AnswerChecker(new Atlas(ATLAS.scale(), 2), System.out);

    assertThatThrownBy(() -> other.checkFiles(files)).hasMessageContaining("--seed 1");
  }

  @Test
  void testRefusesFileThatIsNoSample() throws IOException {
    List<Path> files = List.of(Files.writeString(directory.resolve("notes"), "hello"));

    assertThatThrownBy(() -> checker.checkFiles(files))
        .hasMessageContaining("notes cannot be checked");
  }
}
