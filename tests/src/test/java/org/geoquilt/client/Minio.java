package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import org.geoquilt.node.FreePorts;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** MinIO on loopback. Every client is given its endpoint, region and keys. */
record Minio(Process server, int port, S3Client client) implements AutoCloseable {
  static final String KEY = "tester";
  static final String SECRET = UUID.randomUUID().toString();
  private static final Path PROGRAM =
      Path.of(System.getProperty("minio", "target/peers/bin/minio"));

  /** Skips the test if MinIO is not installed. */
  static Minio start(Path directory) throws IOException, InterruptedException {
    assumeTrue(Files.isExecutable(PROGRAM), ".ci/run installs MinIO where it finds micromamba");
    int port = FreePorts.take(1);
    Path log = directory.resolve("log");
    ProcessBuilder command =
        new ProcessBuilder(
            PROGRAM.toString(), "server", "--address", "127.0.0.1:" + port, directory + "/data");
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
    Minio minio =
        new Minio(
            command.redirectErrorStream(true).redirectOutput(log.toFile()).start(),
            port,
            S3Client.builder()
                .endpointOverride(URI.create(endpointAt(port)))
                .forcePathStyle(true)
                .region(Region.US_EAST_1)
                .credentialsProvider(() -> AwsBasicCredentials.create(KEY, SECRET))
                .build());
    while (!minio.isReady()) {
      assertThat(minio.server.waitFor(Duration.ofMillis(100))).as(Files.readString(log)).isFalse();
    }
    return minio;
  }

  static String endpointAt(int port) {
    return "http://127.0.0.1:" + port;
  }

  /** Returns the variables for a client that reaches it through this port. */
  static Map<String, String> variables(int port) {
    return Map.of(
        "AWS_ENDPOINT_URL",
        endpointAt(port),
        "AWS_ACCESS_KEY_ID",
        KEY,
        "AWS_SECRET_ACCESS_KEY",
        SECRET,
        "AWS_REGION",
        "us-east-1");
  }

  private boolean isReady() {
    try {
      client.listBuckets();
      return true;
    } catch (SdkException _) {
      return false;
    }
  }

  @Override
  public void close() {
    client.close();
    server.destroyForcibly().onExit().join();
  }
}
