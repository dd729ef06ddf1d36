package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.source.SourceFile;
import org.geoquilt.client.source.SourceResolver;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

/** Reads from MinIO on loopback. Every client is given its endpoint, region and keys. */
@Tag("peers")
class S3LoadTest {
  private static Minio minio;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    minio = Minio.start(directory);
    S3Client client = minio.client();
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

  @AfterAll
  static void stop() {
    if (minio != null) {
      minio.close();
    }
  }

  private static SourceResolver resolver(String secret) {
    return new SourceResolver(
        Map.of(
            "AWS_ENDPOINT_URL",
            Minio.endpointAt(minio.port()),
            "AWS_ACCESS_KEY_ID",
            Minio.KEY,
            "AWS_SECRET_ACCESS_KEY",
            secret),
        InputStream.nullInputStream(),
        _ -> {});
  }

  @Test
  void testPrefixStandsForTheObjectsUnderIt() throws IOException {
    try (SourceResolver sources = resolver(Minio.SECRET)) {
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
    try (SourceResolver sources = resolver(Minio.SECRET)) {
      List<SourceFile> files = sources.resolve("s3://birds/s/a.shp", null);
      assertThat(files).hasSize(1);
      assertThat(files.getFirst().sidecar("dbf").orElseThrow().localPath()).hasContent("s/a.dbf");
    }
  }

  @Test
  void testMissingObjectAndWrongKeyAreNamed() throws IOException {
    try (SourceResolver sources = resolver(Minio.SECRET);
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
