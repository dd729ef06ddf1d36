package org.geoquilt.client.load;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All that the machines of a {@link BulkLoad} know of each other: the labels in {@code
 * system.loads}, at one moment.
 *
 * <pre>
 * LABEL                                    committed: all is published, and its digest names TABLE
 * LABEL [K/M] present                      running: machine K of M holds its reservation
 * LABEL [K/M] ready                        committed: the tiles were placed for its rows
 * LABEL [K/M] share I/N DIGEST for TABLE   committed: that share is in the staging tables
 * </pre>
 *
 * TABLE is the id of the first staging table, so that shares which were dropped with an earlier one
 * of that name do not count.
 *
 * @param committed the rows of each committed load, by its label
 */
record LoadLabels(String label, int machines, Map<String, Long> committed, Set<String> running) {
  private static final Pattern SHARE =
      Pattern.compile(" \\[(\\d+)/(\\d+)\\] share (\\d+)/(\\d+) (\\p{XDigit}+) for (\\d+)");
  private static final Pattern STEP =
      Pattern.compile("(?s)(.*)(?:" + SHARE + "| \\[\\d+/\\d+\\] ready)");

  /** A share's place in the load; machines and shares are counted from 1. */
  record Slot(int machine, int machines, int number, int of, String digest, long staging) {
    String label(String load) {
      return prefix(load, machine, machines)
          + "share %s/%s %s for %s".formatted(number, of, digest, staging);
    }

    /** Whether both can belong to one load. */
    boolean agreesWith(Slot other) {
      return machines == other.machines
          && (machine != other.machine
              || (of == other.of && (number != other.number || digest.equals(other.digest))));
    }
  }

  static LoadLabels read(Connection connection, String label, int machines) throws SQLException {
    LoadLabels labels = new LoadLabels(label, machines, new HashMap<>(), new HashSet<>());
    try (PreparedStatement query =
        connection.prepareStatement(
            "SELECT label, state, rows FROM system.loads WHERE strpos(label, ?) = 1")) {
      query.setString(1, label);
      try (ResultSet loads = query.executeQuery()) {
        while (loads.next()) {
          if (loads.getString(2).equals("committed")) {
            labels.committed.put(loads.getString(1), loads.getLong(3));
          } else {
            labels.running.add(loads.getString(1));
          }
        }
      }
    }
    return labels;
  }

  /** The labels of the loads that have shares among these. */
  static Set<String> ofLoadsWithShares(List<String> labels) {
    Set<String> loads = new HashSet<>();
    for (String label : labels) {
      SHARE.matcher(label).results().forEach(share -> loads.add(label.substring(0, share.start())));
    }
    return loads;
  }

  /** Returns the labels among these that are steps of a load which was not published. */
  static Set<String> ofUnpublishedSteps(List<String> labels) {
    Set<String> committed = Set.copyOf(labels);
    return labels.stream()
        .filter(label -> loadOfStep(label).filter(load -> !committed.contains(load)).isPresent())
        .collect(Collectors.toSet());
  }

  static Optional<String> loadOfStep(String label) {
    return Optional.of(STEP.matcher(label)).filter(Matcher::matches).map(step -> step.group(1));
  }

  private static String prefix(String label, int machine, int machines) {
    return label + " [" + machine + "/" + machines + "] ";
  }

  String presentLabel(int machine) {
    return prefix(label, machine, machines) + "present";
  }

  String readyLabel(int machine) {
    return prefix(label, machine, machines) + "ready";
  }

  /** How many rows were published, if they were. */
  OptionalLong published() {
    return committed.containsKey(label)
        ? OptionalLong.of(committed.get(label))
        : OptionalLong.empty();
  }

  boolean isAtWork(int machine) {
    return running.stream().anyMatch(each -> each.startsWith(prefix(label, machine, machines)));
  }

  boolean isReady(int machine) {
    return committed.containsKey(readyLabel(machine));
  }

  boolean has(Slot slot) {
    return committed.containsKey(slot.label(label));
  }

  boolean hasAllShares(int machine, long staging) {
    List<Slot> own = stored(staging).stream().filter(slot -> slot.machine == machine).toList();
    return !own.isEmpty() && own.size() >= own.getFirst().of;
  }

  long storedRows(long staging) {
    return stored(staging).stream().mapToLong(slot -> committed.get(slot.label(label))).sum();
  }

  /** Throws unless the stored shares and the planned ones all belong to one load. */
  void requireAgreement(long staging, List<Slot> planned) {
    List<Slot> stored = stored(staging);
    List<Slot> all = new ArrayList<>(planned);
    all.addAll(stored);
    for (Slot slot : all) {
      if (!stored.stream().allMatch(slot::agreesWith)) {
        throw new IllegalArgumentException(
            "machine %d began this load with other files or options, or another number of writers or machines"
                .formatted(slot.machine));
      }
    }
  }

  /** Returns the ids of the staging tables that have got shares, at any time. */
  List<Long> stagings() {
    return slots().map(Slot::staging).distinct().toList();
  }

  private List<Slot> stored(long staging) {
    return slots().filter(slot -> slot.staging == staging).toList();
  }

  private Stream<Slot> slots() {
    return committed.keySet().stream()
        .map(each -> SHARE.matcher(each.substring(label.length())))
        .filter(Matcher::matches)
        .map(LoadLabels::slot);
  }

  private static Slot slot(Matcher found) {
    return new Slot(
        Integer.parseInt(found.group(1)),
        Integer.parseInt(found.group(2)),
        Integer.parseInt(found.group(3)),
        Integer.parseInt(found.group(4)),
        found.group(5),
        Long.parseLong(found.group(6)));
  }
}
