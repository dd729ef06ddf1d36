package org.geoquilt.session.state;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.security.Secrets;

/**
 * What {@code pg_export_snapshot} gives: a version, the time of its transaction, and a signature.
 * Without the signature a reader could choose a version in which a hidden row was still visible, or
 * a value of {@code now()} at which a policy's embargo has ended.
 */
record SnapshotName(long version, Instant started) {
  private static final Pattern TEXT = Pattern.compile("(\\d{1,18})-(\\d{1,17})-\\p{XDigit}+");
  private static final int SIGNATURE_BYTES = 16;

  static SnapshotName parse(String text, String secret) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw invalid(text);
    }
    SnapshotName name =
        new SnapshotName(
            Long.parseLong(parts.group(1)),
            Instant.EPOCH.plus(Long.parseLong(parts.group(2)), ChronoUnit.MICROS));
    if (!MessageDigest.isEqual(
        name.text(secret).getBytes(StandardCharsets.UTF_8),
        text.getBytes(StandardCharsets.UTF_8))) {
      throw invalid(text);
    }
    return name;
  }

  static SqlException invalid(String text) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE, "invalid snapshot identifier: \"" + text + "\"");
  }

  String text(String secret) {
    String claim = version + "-" + ChronoUnit.MICROS.between(Instant.EPOCH, started);
    // A login derives a salt from the secret and any name, so snapshots need a key of their own.
    byte[] signature = Secrets.sign("snapshots " + secret, claim);
    return claim + "-" + HexFormat.of().formatHex(signature, 0, SIGNATURE_BYTES);
  }
}
