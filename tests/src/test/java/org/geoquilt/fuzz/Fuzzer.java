package org.geoquilt.fuzz;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** What Jazzer calls. Its arguments are a target's name and the directory of its corpus. */
public final class Fuzzer {
  private static Target target;

  private Fuzzer() {}

  public static void fuzzerInitialize(String[] arguments) throws IOException {
    target = Target.all().get(arguments[0]).get();
    for (byte[] seed : target.seeds()) {
      Files.write(Path.of(arguments[1], "seed" + Arrays.hashCode(seed)), seed);
    }
  }

  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    target.run(input);
  }

  public static void fuzzerTearDown() throws IOException {
    target.close();
  }
}
