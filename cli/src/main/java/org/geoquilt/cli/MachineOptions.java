package org.geoquilt.cli;

import picocli.CommandLine.Option;

/** For a command that is run on several machines at once, each of which does its share. */
final class MachineOptions {
  @Option(names = "--machine", description = "Which one this is, from 1.")
  int machine = 1;

  @Option(names = "--machines", description = "How many run the command.")
  int machines = 1;
}
