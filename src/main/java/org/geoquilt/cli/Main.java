package org.geoquilt.cli;

import java.util.List;

/** The entry point of {@code ./geoquilt}. */
public final class Main {
  private static final List<Class<?>> COMMANDS =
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
    CommandRunner.run(COMMANDS, arguments);
  }
}
