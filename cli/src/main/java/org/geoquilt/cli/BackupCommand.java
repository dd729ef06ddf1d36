package org.geoquilt.cli;

import java.io.IOException;
import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.geoquilt.bench.mix.BenchServer;
import org.geoquilt.client.SnapshotReaders;
import org.geoquilt.client.UnknownOutcomeException;
import org.geoquilt.client.backup.Backup;
import org.geoquilt.client.backup.BackupCheck;
import org.geoquilt.client.backup.BackupFolder;
import org.geoquilt.client.backup.Manifest;
import org.geoquilt.sql.parser.StatementParser;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = "Write one snapshot of all tables, and the users, to a new directory.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:Written, and checked as by `restore --check`.",
      "1:Failed, and no backup was made.",
      "2:The command line is wrong.",
      "3:Not known whether it was finished; `restore --check` tells."
    })
final class BackupCommand implements Callable<Integer> {
  static final BackupCheck CHECK = new BackupCheck(StatementParser::parse);

  @Parameters(
      paramLabel = "BACKUP",
      converter = Addresses.OfBackup.class,
      description = "A directory that is new or empty, or s3://BUCKET/PREFIX.")
  BackupFolder backup;

  /**
   * Writes only what has changed. Off by default because the backup then needs the earlier ones.
   * Turn it on for frequent backups. See journal/chains-of-backups.md.
   */
  @Option(
      names = "--since",
      paramLabel = "EARLIER",
      converter = Addresses.OfBackup.class,
      description = "Write only the changes since this backup, which must be kept.")
  BackupFolder since;

  @Option(
      names = "--jobs",
      paramLabel = "N",
      description =
          "Connections that read side by side, through all gateways. Default: ${DEFAULT-VALUE}")
  int jobs = 4;

  /**
   * Saves the time and the room for each table that has changed since a snapshot; that was not
   * measured. Off by default because the snapshots would be lost with the cluster. Turn it on if an
   * earlier backup has them. See journal/history.md.
   */
  @Option(names = "--no-snapshots", description = "Leave out the named snapshots.")
  boolean noSnapshots;

  @Mixin ServerOption target;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    Manifest manifest;
    BenchServer server = target.server();
    try (SnapshotReaders readers =
            new SnapshotReaders(number -> server.open(number, "geoquilt backup"), jobs);
        RowBar progress = new RowBar()) {
      manifest =
          new Backup(readers, backup, progress, CHECK)
              .run(!noSnapshots, Optional.ofNullable(since), System.out::println);
    } catch (UnknownOutcomeException e) {
      return UnknownOutcome.report(
          e.getMessage(),
          "The backup is sound if `restore %s --check` passes. Otherwise make another in a new place."
              .formatted(backup));
    }
    manifest
        .namedSnapshots()
        .forEach(
            (name, snapshot) ->
                snapshot
                    .gaps()
                    .forEach(
                        gap -> System.err.printf("Warning: the snapshot \"%s\" %s%n", name, gap)));
    System.out.printf(
        "Wrote %s to %s%s.%n",
        describe(manifest), backup, manifest.earlier().isPresent() ? ", on top of " + since : "");
    return 0;
  }

  static String describe(Manifest manifest) {
    return "snapshot %d (%d tables, %s)"
        .formatted(
            manifest.snapshot(),
            manifest.tables().stream().map(Manifest.Rows::table).distinct().count(),
            RowBar.rows(manifest.rows()));
  }
}
