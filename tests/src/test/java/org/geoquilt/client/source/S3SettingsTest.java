package org.geoquilt.client.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;

/** Only settings are read here, and nothing is connected to. */
class S3SettingsTest {
  private static final String CONFIG =
      """
      [profile field]
      region = eu-north-1
      endpoint_url = http://127.0.0.1:1
      aws_access_key_id = ann
      aws_secret_access_key = secret
      [profile office]
      services = own
      endpoint_url = http://127.0.0.1:1
      [services own]
      s3 =
        endpoint_url = http://127.0.0.1:2
      """;

  @Test
  void testProfileGivesWhatVariablesLeaveOpen(@TempDir Path home) throws IOException {
    Files.writeString(Files.createDirectory(home.resolve(".aws")).resolve("config"), CONFIG);
    Map<String, String> variables =
        new HashMap<>(Map.of("HOME", home.toString(), "AWS_PROFILE", "field"));
    assertThat(new S3Settings(variables).region()).isEqualTo("eu-north-1");
    assertThat(new S3Settings(variables).endpoint()).endsWith(":1");
    assertThat(new S3Settings(variables).credentials().resolveCredentials().accessKeyId())
        .isEqualTo("ann");

    variables.put("AWS_PROFILE", "office");
    assertThat(new S3Settings(variables).endpoint()).endsWith(":2");

    variables.putAll(
        Map.of(
            "AWS_PROFILE",
            "field",
            "AWS_REGION",
            "sa-east-1",
            "AWS_ENDPOINT_URL",
            "http://127.0.0.1:3"));
    assertThat(new S3Settings(variables).region()).isEqualTo("sa-east-1");
    assertThat(new S3Settings(variables).endpoint()).endsWith(":3");
  }

  @Test
  void testProfileWithoutKeysAsksAnonymously(@TempDir Path home) throws IOException {
    Files.writeString(Files.createDirectory(home.resolve(".aws")).resolve("config"), CONFIG);
    assertThat(
            new S3Settings(Map.of("HOME", home.toString(), "AWS_PROFILE", "office")).credentials())
        .isInstanceOf(AnonymousCredentialsProvider.class);
    assertThat(new S3Settings(Map.of("HOME", home.toString(), "AWS_PROFILE", "typo")).credentials())
        .isNotInstanceOf(AnonymousCredentialsProvider.class);
  }
}
