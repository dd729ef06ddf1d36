package org.geoquilt.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ServerOptionTest {
  private static final Map<String, String> ELSEWHERE = Map.of("PGHOST", "elsewhere");

  private static ServerOption parse(String... arguments) {
    return CommandLine.populateCommand(new ServerOption(), arguments);
  }

  @Test
  void theVariablesComeBeforeTheDefaultCluster() {
    assertThat(parse().isNamedIn(ELSEWHERE)).isTrue();
    assertThat(parse().isNamedIn(Map.of())).isFalse();
  }

  @Test
  void aGivenDirectoryComesBeforeTheVariablesEvenIfItIsTheDefault() {
    Path usual = parse().target.directory();
    assertThat(parse("--dir", usual.toString()).isNamedIn(ELSEWHERE)).isFalse();
  }
}
