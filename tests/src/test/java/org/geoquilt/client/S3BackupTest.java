package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.geoquilt.client.backup.Backup;
import org.geoquilt.client.backup.BackupFolder;
import org.geoquilt.client.backup.Restore;
import org.geoquilt.client.source.OutputPlace;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Writes backups and results to MinIO, also through a proxy that cuts transfers off. */
@Tag("peers")
class S3BackupTest {
  private static final String BUCKET = "agency";

  private static Minio minio;
  private static CuttingProxy proxy;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    minio = Minio.start(directory);
    minio.client().createBucket(request -> request.bucket(BUCKET));
    proxy = new CuttingProxy(minio.port());
  }

  @AfterAll
  static void stop() throws IOException {
    if (minio != null) {
      proxy.close();
      minio.close();
    }
  }

  private static BackupFolder folder(String prefix) {
    return BackupFolder.at("s3://" + BUCKET + "/" + prefix, Minio.variables(proxy.port));
  }

  private static List<String> keysIn(String prefix) {
    return minio
        .client()
        .listObjectsV2(request -> request.bucket(BUCKET).prefix(prefix))
        .contents()
        .stream()
        .map(S3Object::key)
        .toList();
  }

  private static void backUp(TestCluster cluster, String prefix, String since) throws Exception {
    try (SnapshotReaders readers = new SnapshotReaders(_ -> cluster.connect(), 1)) {
      new Backup(readers, folder(prefix), Workspace.SILENT)
          .run(true, Optional.ofNullable(since).map(S3BackupTest::folder), _ -> {});
    }
  }

  @Test
  void testChainSurvivesCutTransfersAndAnUnfinishedBackupIsNone() throws Exception {
    try (TestCluster cluster = new TestCluster(2);
        SqlClient sql = new SqlClient(cluster.connect())) {
      RoundTrip trip = new RoundTrip(cluster, sql);
      // The digits do not compress, so the file has two parts.
      sql.run(
          "CREATE TABLE calls AS SELECT i / 1000 AS id, string_agg(md5(i::text), '') AS sound FROM generate_series(1, 600000) i GROUP BY 1");
      proxy.cuts.set(Integer.MAX_VALUE);
      assertThatThrownBy(() -> backUp(cluster, "cut", null))
          .hasMessageContaining("s3://agency/cut");
      proxy.cuts.set(0);
      assertThat(keysIn("cut/")).containsExactly("cut/begun");
      assertThatThrownBy(() -> backUp(cluster, "cut", null)).hasMessageContaining("not empty");
      assertThatThrownBy(() -> backUp(cluster, "next", "cut"))
          .hasMessageContaining("not a finished backup");

      proxy.cuts.set(3);
      backUp(cluster, "nights/mon day", null);
      assertThat(proxy.cuts).hasValue(0);
      sql.run("UPDATE calls SET sound = 'hoot' WHERE id = 7");
      backUp(cluster, "nights/tuesday/", "nights/mon day");
      List<String> contents = trip.contents();
      trip.empty();
      proxy.cuts.set(3);
      try (Connection connection = cluster.connect()) {
        new Restore(connection, folder("nights/tuesday"), _ -> {}).run();
      }
      assertThat(proxy.cuts).hasValue(0);
      assertThat(trip.contents().equals(contents)).isTrue();

      minio
          .client()
          .deleteObject(request -> request.bucket(BUCKET).key("nights/mon day/1.copy.zst"));
      assertThatThrownBy(() -> Restore.check(folder("nights/tuesday")))
          .hasMessageContaining("s3://agency/nights/mon day/1.copy.zst is damaged or missing");
    }
  }

  @Test
  void testFilesOfAnySizeArriveWhole() throws IOException {
    List<Integer> sizes = List.of(0, 1, 8 << 20, (8 << 20) + 1);
    try (OutputPlace place = new OutputPlace("s3://agency/out/0", Minio.variables(proxy.port))) {
      for (int size : sizes) {
        Files.write(place.path().resolveSibling("" + size), bytes(size));
      }
      assertThat(keysIn("out/")).isEmpty();
      place.publish();
      assertThat(place.nameOf(place.path())).isEqualTo("s3://agency/out/0");
    }
    for (int size : sizes) {
      try (InputStream in = folder("out").read("" + size)) {
        assertThat(in.readAllBytes()).isEqualTo(bytes(size));
      }
    }
  }

  private static byte[] bytes(int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return bytes;
  }
}
