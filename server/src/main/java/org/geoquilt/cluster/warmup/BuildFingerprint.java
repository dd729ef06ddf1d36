package org.geoquilt.cluster.warmup;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.File;
import java.io.IOException;
import java.net.URISyntaxException;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.zip.ZipFile;
import org.geoquilt.geometry.PreparedShape;
import org.geoquilt.join.index.JoinIndex;

/**
 * Identifies the code that builds join indexes. An index must not outlive a fix to the geometry
 * that it was built with, and a version number could be forgotten.
 */
final class BuildFingerprint {
  private static final Supplier<String> OWN = Suppliers.memoize(BuildFingerprint::compute);

  private BuildFingerprint() {}

  /** Classes that are not in jars, as in a test, count as a new build in each process. */
  static String get() {
    return OWN.get();
  }

  private static String compute() {
    Hasher digest = Hashing.murmur3_128().newHasher();
    for (Class<?> ofModule : List.of(PreparedShape.class, JoinIndex.class)) {
      try (ZipFile jar =
          new ZipFile(
              new File(ofModule.getProtectionDomain().getCodeSource().getLocation().toURI()))) {
        jar.stream().forEach(entry -> digest.putLong(entry.getCrc()));
      } catch (IOException | URISyntaxException _) {
        return UUID.randomUUID().toString();
      }
    }
    return digest.hash().toString();
  }
}
