package org.geoquilt.cli;

import java.time.ZoneOffset;
import java.util.List;
import java.util.TimeZone;
import org.geoquilt.node.command.CommandRunner;
import org.geoquilt.node.command.CoordinatorCommand;
import org.geoquilt.node.command.GatewayCommand;
import org.geoquilt.node.command.WorkerCommand;

/** The entry point of {@code ./geoquilt}. */
public final class Main {
  static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          UpCommand.class,
          DownCommand.class,
          StatusCommand.class,
          RestartCommand.class,
          SettleCommand.class,
          PasswordCommand.class,
          CertificatesCommand.class,
          LoadCommand.class,
          QueryCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          CoordinatorCommand.class,
          GatewayCommand.class,
          WorkerCommand.class,
          GenerateCommand.class,
          BenchCommand.class);

  private Main() {}

  public static void main(String[] arguments) {
    // The driver logs in with the default zone, which may have a name that only Java knows.
    TimeZone.setDefault(TimeZone.getTimeZone(ZoneOffset.UTC));
    CommandRunner.run(COMMANDS, arguments);
  }
}
