package org.geoquilt.security;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.StringPreparation;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * What is kept of a password (RFC 5802): enough to check a proof of it, and not enough to give one.
 * The salt and the keys are in base 64.
 */
public record ScramVerifier(int iterations, String salt, String storedKey, String serverKey) {
  /** As in PostgreSQL. Every client repeats them at each login. */
  private static final int ITERATIONS = 4096;

  /** The console does that work for its users, so nobody may choose much more of it. */
  private static final int MAX_ITERATIONS = 100_000;

  private static final int SALT_BYTES = 16;
  private static final int MAX_PASSWORD_LENGTH = 1024;
  private static final String PREFIX = "SCRAM-SHA-256$";

  /** PostgreSQL's text form, in which psql's {@code \password} sends it. */
  private static final Pattern TEXT =
      Pattern.compile(
          Pattern.quote(PREFIX)
              + "(\\d{1,9}):((?:[\\p{Alnum}+/]{4}){2,32}(?:[\\p{Alnum}+/]{2}==|[\\p{Alnum}+/]{3}=)?)"
              + "\\$([\\p{Alnum}+/]{43}=):([\\p{Alnum}+/]{43}=)");

  /** From what follows PASSWORD in SQL: a password, or a verifier that the client has made. */
  public static ScramVerifier parse(String text) {
    if (text.matches("md5[0-9a-f]{32}")) {
      throw SqlException.unsupported("an MD5 password");
    } else if (!text.startsWith(PREFIX)) {
      return of(text);
    }
    Matcher parts = TEXT.matcher(text);
    int iterations = parts.matches() ? Integer.parseInt(parts.group(1)) : 0;
    if (iterations < ITERATIONS || iterations > MAX_ITERATIONS) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "a SCRAM verifier must be well formed, with %d to %d iterations"
              .formatted(ITERATIONS, MAX_ITERATIONS));
    }
    return new ScramVerifier(iterations, parts.group(2), parts.group(3), parts.group(4));
  }

  public static ScramVerifier of(String password) {
    if (!isAcceptable(password)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "a password must have 1 to " + MAX_PASSWORD_LENGTH + " characters");
    }
    return derive(password, ITERATIONS, saltOf(Secrets.random(), ""));
  }

  private static boolean isAcceptable(String password) {
    return !password.isEmpty() && password.length() <= MAX_PASSWORD_LENGTH;
  }

  /** One that no password matches. It is the same whenever the secret and the name are. */
  public static ScramVerifier unmatchable(String secret, String name) {
    String key = encode(Secrets.sign(secret, "key of " + name));
    return new ScramVerifier(ITERATIONS, saltOf(secret, name), key, key);
  }

  private static String saltOf(String secret, String name) {
    return encode(Arrays.copyOf(Secrets.sign(secret, "salt of " + name), SALT_BYTES));
  }

  private static ScramVerifier derive(String password, int iterations, String salt) {
    byte[] salted =
        ScramFunctions.saltedPassword(
            SCRAM_SHA_256,
            StringPreparation.POSTGRESQL_PREPARATION,
            password.toCharArray(),
            decode(salt),
            iterations);
    byte[] storedKey =
        ScramFunctions.storedKey(SCRAM_SHA_256, ScramFunctions.clientKey(SCRAM_SHA_256, salted));
    return new ScramVerifier(
        iterations,
        salt,
        encode(storedKey),
        encode(ScramFunctions.serverKey(SCRAM_SHA_256, salted)));
  }

  /** For a client that sends the password itself, as a browser does. It takes milliseconds. */
  public boolean matches(String password) {
    return isAcceptable(password)
        && MessageDigest.isEqual(
            decode(storedKey), decode(derive(password, iterations, salt).storedKey));
  }

  /** What {@link #parse} takes. It is as secret as a password's hash. */
  public String text() {
    return PREFIX + iterations + ":" + salt + "$" + storedKey + ":" + serverKey;
  }

  static String encode(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  static byte[] decode(String text) {
    return Base64.getDecoder().decode(text);
  }

  @Override
  public String toString() {
    return "a verifier";
  }
}
