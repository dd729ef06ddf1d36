package org.geoquilt.cli;

import java.util.Map;
import java.util.function.BiFunction;
import org.geoquilt.client.backup.BackupFolder;
import org.geoquilt.client.source.OutputPlace;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads the arguments that are either a path on this machine or an address in S3. */
final class Addresses {
  private Addresses() {}

  static final class OfBackup implements ITypeConverter<BackupFolder> {
    @Override
    public BackupFolder convert(String text) {
      return parse(text, BackupFolder::at);
    }
  }

  static final class OfOutput implements ITypeConverter<OutputPlace> {
    @Override
    public OutputPlace convert(String text) {
      return parse(text, OutputPlace::new);
    }
  }

  private static <T> T parse(String text, BiFunction<String, Map<String, String>, T> parser) {
    try {
      return parser.apply(text, System.getenv());
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}
