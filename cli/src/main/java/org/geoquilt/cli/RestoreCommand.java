package org.geoquilt.cli;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.geoquilt.client.CommitInDoubtException;
import org.geoquilt.client.backup.BackupFolder;
import org.geoquilt.client.backup.LoadVerdicts;
import org.geoquilt.client.backup.Manifest;
import org.geoquilt.client.backup.Restore;
import org.geoquilt.client.backup.RestoreSelection;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = {
      "Make a backup's tables, all or none, in a cluster of any size that has none of their names.",
      "Users that the cluster lacks are made too."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:Restored.",
      "1:Failed, and no table was made.",
      "2:The command line is wrong.",
      "3:Not known whether it was restored; run it again."
    })
final class RestoreCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "BACKUP",
      converter = Addresses.OfBackup.class,
      description = "What `backup` wrote: a directory, or s3://BUCKET/PREFIX.")
  BackupFolder backup;

  /**
   * Gains a trial of a backup without a cluster; the time saved was not measured. Off by default
   * because it restores nothing. Turn it on after making or moving a backup. See
   * journal/operating.md.
   */
  @Option(
      names = "--check",
      description =
          "Only read and verify the whole backup, and those that it depends on. It needs no cluster.")
  boolean check;

  @Option(
      names = "--table",
      paramLabel = "NAME",
      description = "Restore only this table or view, and no users. It may be repeated.")
  List<String> tables;

  @Option(
      names = "--snapshot",
      paramLabel = "NAME",
      description = "Restore the tables as they were in this named snapshot.")
  String snapshot;

  @Option(
      names = "--stored",
      paramLabel = "LABEL",
      description = {
        "Say that the rows of this load, which the backup lacks, live on, so its label stays.",
        "producer:NAME:N means its loads up to N. A final * covers all that are in question."
      })
  Set<String> stored = new HashSet<>();

  @Option(
      names = "--lost",
      paramLabel = "LABEL",
      description = {
        "Say that the rows of this load are gone, so that it can be sent again.",
        "producer:NAME gets the backup's number. A final * covers all that are in question."
      })
  Set<String> lost = new HashSet<>();

  @Mixin ServerOption target;

  @Override
  public Integer call() throws IOException, SQLException {
    if (check) {
      Manifest manifest = BackupCommand.CHECK.run(backup);
      System.out.printf("Verified %s.%n", BackupCommand.describe(manifest));
      return 0;
    }
    try (Connection connection = target.server().open("geoquilt restore")) {
      Manifest manifest =
          new Restore(connection, backup, System.out::println)
              .run(
                  new RestoreSelection(
                      Optional.ofNullable(snapshot), tables == null ? List.of() : tables),
                  new LoadVerdicts(stored, lost));
      System.out.printf("Restored %s.%n", BackupCommand.describe(manifest));
    } catch (CommitInDoubtException e) {
      return UnknownOutcome.report(
          "it is not known whether the restore was committed (" + e.getMessage() + ")",
          "Run it again. If this one was committed, that changes nothing and says that a name already exists.");
    }
    return 0;
  }
}
