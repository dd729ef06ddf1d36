package org.geoquilt.client.backup;

import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.geoquilt.error.SqlException;

/**
 * Reads a whole chain of backups as a restore would, and fails where that would refuse it. It needs
 * no cluster. Every backup passes it before it gets its manifest.
 *
 * @param parser throws what a gateway's parser would for a statement
 */
public record BackupCheck(Consumer<String> parser) {
  /** This module has no parser of SQL, so this check believes the definitions' texts. */
  static final BackupCheck WITHOUT_PARSER = new BackupCheck(_ -> {});

  public Manifest run(BackupFolder folder) throws IOException {
    return run(new BackupChain(folder));
  }

  Manifest run(BackupChain unverified) throws IOException {
    BackupChain chain = unverified.verified();
    Set<RowFiles> tables = new HashSet<>();
    for (Manifest version : chain.manifest().withSnapshots()) {
      requireConsistent(version, chain.folder());
      version.definitions().forEach(this::requireParsable);
      tables.addAll(filesOf(version, chain));
    }
    for (RowFiles table : tables) {
      table.survey();
    }
    return chain.manifest();
  }

  /** What a restore would leave out with a remark must not spoil the rest. */
  private void requireParsable(Manifest.Definition definition) {
    try {
      parser.accept(definition.call());
    } catch (SqlException e) {
      if (!DefinitionRunner.mayBeLeftOut(definition)
          || !DefinitionRunner.blamesDefinition(e.state().code(), e.getMessage())) {
        throw e;
      }
    }
  }

  /**
   * Rows, counters, indexes and comments must not go to a table that the cluster has already. A
   * materialised view that has not been filled is of the kind "view", and may have indexes.
   */
  static void requireConsistent(Manifest manifest, BackupFolder folder) throws IOException {
    Set<String> tables = Set.copyOf(manifest.namesOf("table"));
    Set<String> relations = new HashSet<>(tables);
    relations.addAll(manifest.namesOf("view"));
    if (!tables.containsAll(manifest.namesOf("counter"))
        || !manifest.tables().stream().allMatch(rows -> tables.contains(rows.table()))
        || !relations.containsAll(manifest.namesOf("index"))
        || !relations.containsAll(manifest.namesOf("comment"))) {
      throw Manifest.damaged(folder.addressOf(Manifest.FILE));
    }
  }

  static List<RowFiles> filesOf(Manifest manifest, BackupChain chain) throws IOException {
    List<RowFiles> tables = new ArrayList<>();
    for (var table :
        Multimaps.asMap(Multimaps.index(manifest.tables(), Manifest.Rows::table)).entrySet()) {
      tables.add(new RowFiles(table.getKey(), chain.filesOf(table.getValue())));
    }
    return tables;
  }
}
