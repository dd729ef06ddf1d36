package org.geoquilt.client.backup;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.geoquilt.client.TextResults;
import org.geoquilt.client.load.BulkLoad;
import org.geoquilt.data.format.Quoting;

/**
 * Decides what a full restore does with the labels and producers that the cluster has. A label that
 * the backup lacks stays if its rows live on, and is freed if they are gone. A wrong guess would
 * lose a load or store it twice, so where {@code system.load_fates} cannot tell, the operator must.
 * See journal/bugs/restore-keeps-later-labels.md.
 */
final class LaterLoads {
  private static final int LABELS_IN_A_REMARK = 10;
  private static final int QUESTIONS_SHOWN = 1000;
  private static final int LABELS_A_CALL = 25_000;

  private enum Fate {
    STORED,
    LOST,
    UNKNOWN
  }

  /** Each of the fates holds for the loads down to the next lower number. */
  private record Producer(String user, NavigableMap<Long, Fate> fates) {
    /** Returns the number of the last load whose rows may live on, or 0. */
    long lastNotLost() {
      return fates.descendingKeySet().stream()
          .filter(number -> fates.get(number) != Fate.LOST)
          .findFirst()
          .orElse(0L);
    }
  }

  private final LoadVerdicts verdicts;
  private final Set<String> usedVerdicts = new HashSet<>(Set.of("*"));

  /** The numbers that the operator has given, by {@code producer:NAME}. */
  private final Map<String, Long> givenNumbers = new HashMap<>();

  private final List<String> questions = new ArrayList<>();
  private final List<String> freedLabels = new ArrayList<>();

  /** Each label here is the first of its producer's that is free afterwards. */
  private final List<String> freedProducers = new ArrayList<>();

  private final List<String> toSendAgain = new ArrayList<>();
  private final List<SavedLabel> plain;
  private final Map<String, SavedLabel> positions = new TreeMap<>();

  /** The version that the decisions rest on. It is 0 in a cluster without any label. */
  private String version = "0";

  private LaterLoads(List<SavedLabel> saved, LoadVerdicts verdicts) {
    this.verdicts = verdicts;
    plain = SavedLabel.plainAmong(saved);
    for (SavedLabel each : SavedLabel.positionsAmong(saved)) {
      positions.merge(
          producerOf(each.label()),
          each,
          (one, other) -> numberOf(one.label()) >= numberOf(other.label()) ? one : other);
    }
  }

  /** Changes nothing. It fails, and names the loads, if any needs a verdict that is not given. */
  static LaterLoads decide(Connection connection, List<SavedLabel> saved, LoadVerdicts verdicts)
      throws SQLException {
    LaterLoads loads = new LaterLoads(saved, verdicts);
    Map<String, Fate> labels = new LinkedHashMap<>();
    Map<String, Producer> producers = new TreeMap<>();
    for (List<String> row :
        TextResults.rows(
            connection,
            "SELECT label, fate, producer IS NULL, coalesce(user_name, ''), as_of FROM system.load_fates")) {
      String label = row.getFirst();
      Fate fate =
          switch (row.get(1)) {
            case "stored" -> Fate.STORED;
            case "lost" -> Fate.LOST;
            default -> Fate.UNKNOWN;
          };
      if (row.get(2).startsWith("t")) {
        labels.put(label, fate);
      } else {
        producers
            .computeIfAbsent(producerOf(label), _ -> new Producer(row.get(3), new TreeMap<>()))
            .fates()
            .put(numberOf(label), fate);
      }
      loads.version = row.getLast();
    }
    loads.decideLabels(labels);
    loads.readGivenNumbers(producers.keySet());
    // The restore must fail if one of the backup's other producers begins anew before its commit.
    Sets.difference(loads.positions.keySet(), producers.keySet())
        .forEach(
            name ->
                loads.freedProducers.add(
                    name + ":" + (numberOf(loads.positions.get(name).label()) + 1)));
    producers.forEach(loads::decideProducer);
    loads.requireSettled();
    return loads;
  }

  private void decideLabels(Map<String, Fate> labels) {
    Set<String> saved = Set.copyOf(Lists.transform(plain, SavedLabel::label));
    Set<String> lost = new HashSet<>();
    labels.forEach(
        (label, fate) -> {
          if (saved.contains(label)) {
            // The backup's record takes its place, and names the restored tables.
            if (fate != Fate.STORED) {
              freedLabels.add(label);
            }
          } else if (BulkLoad.loadOfStep(label).isEmpty()) {
            Optional<Boolean> isLost = verdictOn(label, fate == Fate.UNKNOWN);
            if (isLost.orElse(fate == Fate.LOST)) {
              lost.add(label);
              freedLabels.add(label);
              toSendAgain.add(label);
            } else if (isLost.isEmpty() && fate == Fate.UNKNOWN) {
              questions.add(label);
            }
          }
        });
    // A bulk load's step counts only beside its staging table, so one that stays does no harm.
    labels.forEach(
        (label, fate) ->
            BulkLoad.loadOfStep(label)
                .filter(load -> !saved.contains(label))
                .filter(load -> labels.containsKey(load) ? lost.contains(load) : fate == Fate.LOST)
                .ifPresent(_ -> freedLabels.add(label)));
  }

  /** Returns whether the operator calls the load lost. A pattern answers only a question. */
  private Optional<Boolean> verdictOn(String label, boolean isInDoubt) {
    Optional<String> name =
        Optional.of(label)
            .filter(_ -> verdicts.named(label).isPresent())
            .or(() -> isInDoubt ? verdicts.patternOf(label) : Optional.empty());
    name.ifPresent(usedVerdicts::add);
    return name.flatMap(verdicts::named);
  }

  private void readGivenNumbers(Set<String> producers) {
    for (String name : Sets.difference(verdicts.stored(), Set.copyOf(usedVerdicts))) {
      if (SavedLabel.PRODUCER.matcher(name).matches()
          && !producers.contains(name)
          && producers.contains(producerOf(name))) {
        String producer = producerOf(name);
        if (givenNumbers.put(producer, numberOf(name)) != null
            || verdicts.named(producer).isPresent()) {
          throw new IllegalArgumentException(producer + " is named more than once");
        }
        usedVerdicts.add(name);
      }
    }
  }

  private void decideProducer(String name, Producer producer) {
    long here = producer.fates().lastKey();
    long saved = positions.containsKey(name) ? numberOf(positions.get(name).label()) : 0;
    long living = producer.lastNotLost();
    // A producer that is behind the backup may be another feed of the same name.
    boolean isBehind = here < saved && living > 0;
    boolean isInDoubt =
        isBehind
            || producer
                .fates()
                .subMap(Math.min(saved, living), false, living, true)
                .values()
                .stream()
                .anyMatch(fate -> fate != Fate.STORED);
    Optional<Boolean> isLost = verdictOn(name, isInDoubt);
    long number;
    if (givenNumbers.containsKey(name)) {
      number = givenNumbers.get(name);
      if (number > Math.max(here, saved) || number < Math.min(here, saved)) {
        throw new IllegalArgumentException(
            "%s stands at %d here and at %d in the backup, so its number cannot be %d"
                .formatted(name, here, saved, number));
      }
    } else if (isLost.orElse(false)) {
      number = saved;
    } else if (isBehind) {
      questions.add(
          "%s stands at %d here and at %d in the backup. If both are one feed, give --stored %1$s:%3$d, and otherwise --stored %1$s:%2$d"
              .formatted(name, here, saved));
      return;
    } else if (isInDoubt && isLost.isEmpty()) {
      questions.add("%s, with the loads %d to %d".formatted(name, saved + 1, living));
      return;
    } else {
      number = Math.max(living, saved);
    }
    place(name, producer, saved, number);
  }

  private void place(String name, Producer producer, long saved, long number) {
    long here = producer.fates().lastKey();
    if (number == here && number != saved) {
      positions.remove(name);
      return;
    }
    freedProducers.add(name + ":" + (number + 1));
    if (number != saved) {
      positions.put(
          name, new SavedLabel(name + ":" + number, "", producer.user(), "", "{}", false));
    }
    if (number < here) {
      toSendAgain.add(name + ":" + (number + 1) + (here > number + 1 ? " to " + here : ""));
    }
  }

  private void requireSettled() {
    Set<String> unused = Sets.difference(verdicts.names(), usedVerdicts);
    if (!unused.isEmpty()) {
      throw new IllegalArgumentException(
          "nothing was restored: --stored or --lost names no load that is in question: "
              + String.join(", ", unused));
    }
    if (!questions.isEmpty()) {
      throw new IllegalStateException(
          """
          nothing was restored: the backup and this cluster differ in %d labels or producers, and the tables that are left may or may not have their rows:
            %s%s
          Run it again with --stored LABEL for each load whose rows are still there, and --lost LABEL for each that may be sent again.
          For a producer, --stored producer:NAME:N says that its loads up to N are there. A final * covers all of these that begin so."""
              .formatted(
                  questions.size(),
                  String.join("\n  ", Iterables.limit(questions, QUESTIONS_SHOWN)),
                  questions.size() > QUESTIONS_SHOWN ? "\n  and more; see system.load_fates" : ""));
    }
  }

  /**
   * Makes the decisions and the backup's labels part of the open transaction, which must have
   * created their tables. Returns remarks.
   */
  List<String> apply(Connection connection) throws SQLException {
    free(connection, "system.free_labels", freedLabels);
    free(connection, "system.free_producers", freedProducers);
    SavedLabel.restoreAll(connection, plain, List.copyOf(positions.values()));
    return toSendAgain.isEmpty()
        ? List.of()
        : List.of(
            "Warning: the backup lacks the loads of %d labels or producers, whose rows are gone. Their labels are free, so send them again: %s"
                .formatted(
                    toSendAgain.size(),
                    String.join(", ", Iterables.limit(toSendAgain, LABELS_IN_A_REMARK))));
  }

  private void free(Connection connection, String procedure, List<String> labels)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      for (List<String> some : Lists.partition(labels, LABELS_A_CALL)) {
        statement.execute(
            some.stream()
                .map(Quoting::literal)
                .collect(
                    Collectors.joining(", ", "CALL " + procedure + "(" + version + ", ", ")")));
      }
    }
  }

  private static String producerOf(String label) {
    return label.substring(0, label.lastIndexOf(':'));
  }

  private static long numberOf(String label) {
    return Long.parseLong(label.substring(label.lastIndexOf(':') + 1));
  }
}
