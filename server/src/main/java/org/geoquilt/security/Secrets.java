package org.geoquilt.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.geoquilt.storage.disk.DurableFiles;

/** Makes secrets, and keeps them in files that only their owner can read. */
public final class Secrets {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int RANDOM_BYTES = 16;

  private Secrets() {}

  /** 128 random bits, in characters that no shell or URL needs to have quoted. */
  public static String random() {
    byte[] bytes = new byte[RANDOM_BYTES];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  /** What only those who know the key can compute from the text. */
  public static byte[] sign(String key, String text) {
    return ScramFunctions.hmac(
        ScramMechanism.SCRAM_SHA_256, key.getBytes(UTF_8), text.getBytes(UTF_8));
  }

  /** The file's first line. If there is no such file, it is made with a random password. */
  public static String passwordIn(Path file) throws IOException {
    if (!Files.exists(file)) {
      save(file, random() + "\n");
    }
    String password = Files.readString(file).lines().findFirst().orElse("");
    if (password.isEmpty()) {
      throw new IOException("there is no password in " + file);
    }
    return password;
  }

  /** Replaces the file at once. At no moment can others read it. */
  public static void save(Path file, String content) throws IOException {
    DurableFiles.replace(file, content, "rw-------");
  }
}
