package org.geoquilt.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class LoadCommandTest {
  @ParameterizedTest
  @CsvSource({
    "--label, '', --make-valid, must not be empty",
    "--writers, 0, --make-valid, at least 1",
    "--machine, 2, --make-valid, from 1 to",
    "--writers, 2, --replace, one writer",
    "--machines, 2, --make-valid, the same --label"
  })
  void aWrongCommandLineExitsWithTwo(String option, String value, String flag, String complaint) {
    StringWriter errors = new StringWriter();
    CommandLine command = new CommandLine(new LoadCommand()).setErr(new PrintWriter(errors));
    assertThat(command.execute("t", "absent.csv", option, value, flag)).isEqualTo(2);
    assertThat(errors.toString()).contains(complaint);
  }
}
