package org.geoquilt.node.command;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.geoquilt.data.format.LocalPaths;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.zookeeper.Ensemble;
import org.geoquilt.monitoring.Monitor;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** Parses a command line, runs the subcommand that it names, and exits with that one's status. */
@Command(
    name = "geoquilt",
    description = "A distributed engine for exact multi-way spatial joins.",
    scope = ScopeType.INHERIT,
    showDefaultValues = true,
    sortOptions = false)
public final class CommandRunner {
  @CommandLine.Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @CommandLine.Option(names = "--version", versionHelp = true, description = "Show the release.")
  boolean version;

  private CommandRunner() {}

  public static void run(List<Class<?>> subcommands, String[] arguments) {
    // Numbers that are formatted into addresses and SQL must have the usual digits.
    Locale.setDefault(Locale.ROOT);
    requireDecoded(arguments);
    System.exit(commandLine(named(subcommands, arguments)).execute(arguments));
  }

  /** Returns the parser of these commands. Every path that they take must be a local one. */
  public static CommandLine commandLine(List<Class<?>> subcommands) {
    CommandLine commands = new CommandLine(new CommandRunner());
    subcommands.forEach(commands::addSubcommand);
    commands.getCommandSpec().version(Monitor.RELEASE);
    // In the annotation, every command would inherit it.
    commands
        .getCommandSpec()
        .usageMessage()
        .footer(
            "%n`./geoquilt test [--all]` runs the tests, `./geoquilt prepare` makes the cache that nodes start from, and `./geoquilt release` makes the release archive.");
    return commands
        .registerConverter(Path.class, CommandRunner::localPath)
        .registerConverter(HostAndPort.class, HostAndPort::fromString)
        .registerConverter(Ensemble.class, Ensemble::parse)
        .registerConverter(MemorySize.class, MemorySize::parse)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler((failure, _, _) -> report(failure));
  }

  private static Path localPath(String text) {
    try {
      return LocalPaths.parse(text);
    } catch (IllegalArgumentException e) {
      throw new CommandLine.TypeConversionException(e.getMessage());
    }
  }

  /** Java puts U+FFFD for the bytes that it cannot decode, which makes different names equal. */
  private static void requireDecoded(String[] arguments) {
    if (Arrays.stream(arguments).anyMatch(argument -> argument.indexOf('\uFFFD') >= 0)) {
      System.err.println(
          "geoquilt: an argument is not text in the locale's encoding, %s. Set LC_ALL to a locale that has its characters."
              .formatted(System.getProperty("native.encoding")));
      System.exit(CommandLine.ExitCode.USAGE);
    }
  }

  /** Only the one that is named, since describing them all costs every node time and memory. */
  private static List<Class<?>> named(List<Class<?>> commands, String[] arguments) {
    String first = arguments.length == 0 ? "" : arguments[0];
    List<Class<?>> named =
        commands.stream()
            .filter(command -> command.getAnnotation(Command.class).name().equals(first))
            .toList();
    return named.isEmpty() ? commands : named;
  }

  /** Failures that are the situation's fault get one line; the rest are bugs, and get a trace. */
  private static int report(Exception failure) throws Exception {
    if (!(failure instanceof IllegalStateException
        || failure instanceof IllegalArgumentException
        || failure instanceof IOException
        || failure instanceof UncheckedIOException
        || failure instanceof SqlException
        || failure instanceof SQLException)) {
      throw failure;
    }
    Throwable root = Throwables.getRootCause(failure);
    String cause = failure.getCause() == null ? "" : " (" + root.getMessage() + ")";
    System.err.println("geoquilt: " + failure.getMessage() + cause);
    if (failure instanceof SqlException error && error.hint() != null) {
      System.err.println(error.hint());
    }
    return 1;
  }
}
