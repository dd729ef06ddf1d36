package org.geoquilt.cli;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.geoquilt.bench.mix.BenchServer;
import org.geoquilt.bench.questions.Question;
import org.geoquilt.bench.questions.QuestionRun;
import org.geoquilt.bench.questions.QuestionRun.Judge;
import org.geoquilt.bench.questions.QuestionSet;
import org.geoquilt.bench.questions.RandomQuestions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "questions",
    description = "Ask each question beside Atlas's once, and print what it cost.")
final class QuestionsCommand implements Callable<Integer> {
  @Mixin ServerOption target;

  @Option(
      names = "--set",
      defaultValue = "FIELDWORK,SURVEY",
      split = ",",
      description = "Any of ${COMPLETION-CANDIDATES}.")
  List<QuestionSet> sets;

  @Option(names = "--random", description = "So many random questions instead.")
  int random;

  @Option(names = "--first", defaultValue = "1", description = "The first random one's seed.")
  long first;

  @Option(names = "--timeout", defaultValue = "90", description = "Seconds for a statement.")
  int timeout;

  /**
   * Gains a verdict on each answer without a PostGIS; there is no figure, and no journal entry. Off
   * by default because the answers on file fit one data set only. Turn it on with that one.
   */
  @Option(
      names = "--check",
      description = "Against answers on file: scale 0.00025, seed 1, no mix.")
  boolean check;

  @Option(
      names = "--reference",
      paramLabel = "postgresql://USER@HOST:PORT/DATABASE",
      description = "Check against this server, which has the same Atlas.")
  String reference;

  /**
   * Gains the questions' text; there is no figure, and no journal entry. Off by default because
   * nothing is then run. Turn it on to ask them through another client.
   */
  @Option(names = "--print", description = "Only print the SQL.")
  boolean print;

  @Parameters(arity = "0..*", paramLabel = "NAME", description = "Only these.")
  List<String> names = List.of();

  @Override
  public Integer call() throws IOException, SQLException {
    Judge judge = reference == null ? Judge.NONE : Judge.by(BenchServer.parse(reference));
    if (random > 0) {
      return ask(RandomQuestions.generate(first, random), judge) ? 0 : 1;
    }
    boolean passed = true;
    for (QuestionSet set : sets) {
      passed &= ask(set.questions(), check ? Judge.onFile(set) : judge);
    }
    return passed ? 0 : 1;
  }

  private boolean ask(List<Question> all, Judge judge) throws IOException, SQLException {
    List<Question> chosen =
        all.stream().filter(one -> names.isEmpty() || names.contains(one.name())).toList();
    if (print) {
      chosen.forEach(one -> System.out.print("-- name: " + one.name() + "\n" + one.script()));
      return true;
    }
    return new QuestionRun(target.server(), Duration.ofSeconds(timeout), System.out)
        .run(chosen, judge);
  }
}
