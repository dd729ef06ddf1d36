package org.geoquilt.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.geoquilt.client.backup.BackupFolder;
import org.geoquilt.client.source.SourceResolver;
import org.geoquilt.node.command.CommandRunner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.ParameterException;

/** No command takes an address for a path on this machine. */
class AddressesTest {
  private static final String REFUSAL = "is an address";

  private static BackupFolder backupTarget(String argument) {
    BackupCommand command =
        CommandRunner.commandLine(List.of(BackupCommand.class))
            .parseArgs("backup", argument)
            .asCommandLineList()
            .getLast()
            .getCommand();
    return command.backup;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "backup $",
        "backup b --since $",
        "restore $ --check",
        "query 1 -o $",
        "query 1 --output=$ --files 2",
        "load t a.csv --rejects $",
        "up --dir $",
        "down --dir $",
        "certificates --dir $",
        "worker --dir $",
        "gateway --certificates $",
        "coordinator --password-file $",
        "bench mix --save-samples $"
      })
  void testEveryPathOfACommandRefusesAnAddress(String line) {
    String address =
        (line.matches("(backup|restore|query) .*") ? "gs" : "s3") + "://agency/nightly";
    String[] arguments = line.replace("$", address).split(" ", -1);
    assertThatThrownBy(() -> CommandRunner.commandLine(Main.COMMANDS).parseArgs(arguments))
        .isInstanceOf(ParameterException.class)
        .hasMessageContaining(address + " " + REFUSAL);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "S3://agency",
        "https://example.org/a",
        "file:///srv/a",
        "abfss://box@agency/a",
        "git+ssh://host/a",
        " s3://agency/a",
        "/backups/s3://agency/a",
        "s3:/agency/a",
        "s3:agency/a",
        "ann@host:/srv/a",
        "/vsis3/agency/a"
      })
  void testOtherSpellingsOfAnAddressAreRefused(String address) {
    assertThatThrownBy(() -> backupTarget(address)).hasMessageContaining(REFUSAL);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"s3", "nightly-02:30", "2026-05-01T02:30:00/full", "/srv//a", "./s3:/agency/a"})
  void testLocalNameMayHaveAColon(String name) {
    assertThat(((BackupFolder.Local) backupTarget(name)).directory()).isEqualTo(Path.of(name));
  }

  @Test
  void testBackupTakesABucketsAddressForWhatItIs() {
    assertThat(backupTarget("s3://agency/nightly/"))
        .isInstanceOf(BackupFolder.InBucket.class)
        .hasToString("s3://agency/nightly");
  }

  @Test
  void testLoadReadsOnlyTheAddressesOfS3() throws IOException {
    InputStream none = InputStream.nullInputStream();
    try (SourceResolver sources = new SourceResolver(Map.of(), none, _ -> {})) {
      assertThatThrownBy(() -> sources.resolve("gs://agency/a.csv", null))
          .hasMessageContaining(REFUSAL);
    }
    assertThatThrownBy(() -> new SourceResolver(Map.of("TMPDIR", "s3://agency"), none, _ -> {}))
        .hasMessageContaining(REFUSAL);
  }
}
