package org.geoquilt.node.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class JvmOptionsQueryTest {
  @Test
  void testAnswersAsTheParserDoes() {
    Random random = new Random(1);
    for (int trial = 0; trial < 60; trial++) {
      List<String> options = new ArrayList<>(List.of("--dir=a--threads=7", "--insecure"));
      String role = List.of("coordinator", "gateway", "worker").get(trial % 3);
      options.add(role.equals("coordinator") ? "--number 2" : "--name threads");
      for (String size : List.of("--memory%s%d00m", "--threads%s%d")) {
        if (random.nextInt(4) > 0) {
          options.add(size.formatted(random.nextBoolean() ? " " : "=", random.nextInt(1, 30)));
        }
      }
      Collections.shuffle(options, random);
      List<String> arguments = question(role + " " + String.join(" ", options));

      NodeCommand parsed =
          CommandRunner.commandLine(NodeMain.COMMANDS)
              .parseArgs(arguments.toArray(String[]::new))
              .asCommandLineList()
              .getLast()
              .getCommand();

      assertThat(JvmOptionsQuery.answer(arguments))
          .as("%s", arguments)
          .contains(parsed.jvmOptions(parsed.size()));
    }
  }

  @Test
  void testLeavesOtherCommandsFilesOfArgumentsAndBadSizesToTheParser() {
    assertThat(JvmOptionsQuery.answer(List.of())).isEmpty();
    assertThat(JvmOptionsQuery.answer(List.of("worker", "--name=a", "--dir=a"))).isEmpty();
    assertThat(List.of("status", "worker @more", "worker --memory 4", "worker --threads"))
        .allSatisfy(line -> assertThat(JvmOptionsQuery.answer(question(line))).isEmpty());
  }

  private static List<String> question(String line) {
    return List.of((line + " " + JvmOptionsQuery.FLAG).split(" "));
  }
}
