package org.geoquilt.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import org.geoquilt.client.backup.Backup;
import org.geoquilt.client.backup.Manifest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = "Write one snapshot of all tables, and the users, to a new directory.")
final class BackupCommand implements Callable<Integer> {
  @Parameters(paramLabel = "BACKUP", description = "A directory that is new or empty.")
  Path backup;

  @Mixin ServerOption target;

  @Override
  public Integer call() throws IOException, SQLException {
    Manifest manifest;
    try (Connection connection = target.server().open("geoquilt backup");
        RowBar progress = new RowBar()) {
      manifest = new Backup(connection, backup, progress).run();
    }
    System.out.printf("Wrote %s to %s.%n", describe(manifest), backup);
    return 0;
  }

  static String describe(Manifest manifest) {
    return "snapshot %d (%d tables, %s)"
        .formatted(manifest.snapshot(), manifest.tables().size(), RowBar.rows(manifest.rows()));
  }
}
