package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.source.SourceFile;
import org.geoquilt.client.source.SourceResolver;
import org.geoquilt.node.FreePorts;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Reads from MinIO on loopback. Every client is given its endpoint, region and keys. */
@Tag("peers")
class S3LoadTest {
  private static final Path MINIO = Path.of(System.getProperty("minio", "target/peers/bin/minio"));
  private static final String KEY = "tester";
  private static final String SECRET = UUID.randomUUID().toString();

  private static Process server;
  private static String endpoint;
  private static S3Client client;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    assumeTrue(Files.isExecutable(MINIO), ".ci/run installs MinIO where it finds micromamba");
    String address = "127.0.0.1:" + FreePorts.take(1);
    endpoint = "http://" + address;
    Path log = directory.resolve("log");
    ProcessBuilder command =
        new ProcessBuilder(MINIO.toString(), "server", "--address", address, directory + "/data");
    command
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER",
                KEY,
                "MINIO_ROOT_PASSWORD",
                SECRET,
                "MINIO_UPDATE",
                "off",
                "MINIO_BROWSER",
                "off",
                "HOME",
                directory.toString()));
    server = command.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    client =
        S3Client.builder()
            .endpointOverride(URI.create(endpoint))
            .forcePathStyle(true)
            .region(Region.US_EAST_1)
            .credentialsProvider(() -> AwsBasicCredentials.create(KEY, SECRET))
            .build();
    while (!isReady()) {
      assertThat(server.waitFor(Duration.ofMillis(100))).as(Files.readString(log)).isFalse();
    }
    client.createBucket(request -> request.bucket("birds"));
    for (String key :
        List.of(
            "p/year=1/a.csv",
            "p/year=2/a+b.csv",
            "p/_SUCCESS",
            "p2/c.csv",
            "s/a.shp",
            "s/a.dbf",
            "s/a.csv")) {
      client.putObject(request -> request.bucket("birds").key(key), RequestBody.fromString(key));
    }
  }

  private static boolean isReady() {
    try {
      client.listBuckets();
      return true;
    } catch (SdkException _) {
      return false;
    }
  }

  @AfterAll
  static void stop() throws InterruptedException {
    if (server != null) {
      server.destroyForcibly().waitFor();
      client.close();
    }
  }

  private static SourceResolver resolver(String secret) {
    return new SourceResolver(
        Map.of(
            "AWS_ENDPOINT_URL",
            endpoint,
            "AWS_ACCESS_KEY_ID",
            KEY,
            "AWS_SECRET_ACCESS_KEY",
            secret),
        InputStream.nullInputStream(),
        _ -> {});
  }

  @Test
  void testPrefixStandsForTheObjectsUnderIt() throws IOException {
    try (SourceResolver sources = resolver(SECRET)) {
      List<SourceFile> files = sources.resolve("s3://birds/p", null);
      assertThat(files)
          .extracting(SourceFile::name)
          .containsExactly("s3://birds/p/year=1/a.csv", "s3://birds/p/year=2/a+b.csv");
      assertThat(files.getLast().localPath()).hasContent("p/year=2/a+b.csv");
      assertThat(new InputFile(files.getLast(), FileCases.NO_HINTS).partitionKeys())
          .isEqualTo(Map.of("year", "2"));
    }
  }

  @Test
  void testShapefileComesWithItsSidecars() throws IOException {
    try (SourceResolver sources = resolver(SECRET)) {
      List<SourceFile> files = sources.resolve("s3://birds/s/a.shp", null);
      assertThat(files).hasSize(1);
      assertThat(files.getFirst().sidecar("dbf").orElseThrow().localPath()).hasContent("s/a.dbf");
    }
  }

  @Test
  void testMissingObjectAndWrongKeyAreNamed() throws IOException {
    try (SourceResolver sources = resolver(SECRET);
        SourceResolver stranger = resolver("wrong")) {
      assertThatThrownBy(() -> sources.resolve("s3://birds/none.csv", null))
          .hasMessage("s3://birds/none.csv has no files");
      assertThatThrownBy(() -> sources.resolve("s3://nests/a.csv", null))
          .hasMessageContaining("bucket does not exist");
      assertThatThrownBy(() -> stranger.resolve("s3://birds/p/", null))
          .hasMessageContainingAll("s3://birds/p/", "403");
    }
  }
}
