package org.geoquilt.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CertificateAuthorityTest {
  private static final List<String> HOST = List.of("localhost");

  @TempDir private Path cluster;

  @Test
  void testIssuedFilesAndTheirNamesAreSynced() throws IOException {
    CertificateAuthority authority = new LocalCertificates(cluster).authority(false);

    DiskActivity issue = DiskActivity.during(() -> authority.issue(HOST, Duration.ofDays(1)));

    assertThat(issue.unsyncedUnder(cluster)).isEmpty();
    assertThat(List.of(authority.of("localhost").directory(), authority.directory(), cluster))
        .allMatch(issue::hasSynced);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void testCertificateThatAPowerLossEmptiedComesBack(boolean tls) throws IOException {
    LocalCertificates local = new LocalCertificates(cluster);
    Path file = local.authority(tls).issue(HOST, Duration.ofDays(1)).authority();
    String whole = Files.readString(file);
    Files.writeString(file, "");

    assertThat(local.find().orElseThrow().authority()).hasContent(whole);
  }
}
