package org.geoquilt.cli;

import java.util.List;
import org.geoquilt.client.load.FileLoad;
import org.geoquilt.client.read.InputFile;

/** Tells a person what became of a load. */
record LoadReport(String label, String table) {
  void created(List<String> columns) {
    if (!columns.isEmpty()) {
      System.out.printf("Created %s (%s).%n", table, String.join(", ", columns));
    }
  }

  void remarks(InputFile file) {
    file.remarks().forEach(remark -> note(file.name() + ": " + remark));
  }

  static void note(String text) {
    System.err.println("geoquilt: note: " + text);
  }

  void altered(List<String> actions) {
    if (!actions.isEmpty()) {
      System.out.printf("Changed %s: %s.%n", table, String.join(", ", actions));
    }
  }

  /** The files are null if none were asked for. */
  void setAside(long rows, String files) {
    if (files != null) {
      System.out.printf("Set %s aside in %s.%n", RowBar.rows(rows), files);
    }
  }

  /** Returns the exit code. */
  int of(FileLoad.Outcome outcome) {
    switch (outcome) {
      case FileLoad.Loaded loaded ->
          System.out.printf("Loaded %s into %s.%n", RowBar.rows(loaded.rows()), table);
      case FileLoad.Repeated _ ->
          System.out.println(label + " was loaded before; nothing changed.");
      case FileLoad.InDoubt(String reason) -> {
        return UnknownOutcome.report(
            "it is not known whether the load was committed (" + reason + ")",
            "Run it again with --label " + label + ": it will be loaded exactly once.");
      }
    }
    return 0;
  }
}
