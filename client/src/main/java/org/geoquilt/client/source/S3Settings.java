package org.geoquilt.client.source;

import static com.google.common.base.Preconditions.checkArgument;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/**
 * The keys, region and endpoint for S3. As in AWS's own tools, a variable goes before the profile.
 */
final class S3Settings {
  private static final Pattern GIVES_KEYS =
      Pattern.compile("(aws|credential|role|source|sso|web_identity|login)_.*");

  private final Map<String, String> variables;
  private final Optional<String> profile;
  private final ProfileFile files;

  S3Settings(Map<String, String> variables) {
    this.variables = variables;
    profile = variable("AWS_PROFILE");
    ProfileFile.Aggregator both = ProfileFile.aggregator();
    if (profile.isPresent()) {
      file("AWS_SHARED_CREDENTIALS_FILE", "credentials", ProfileFile.Type.CREDENTIALS)
          .ifPresent(both::addFile);
      file("AWS_CONFIG_FILE", "config", ProfileFile.Type.CONFIGURATION).ifPresent(both::addFile);
    }
    files = both.build();
  }

  private Optional<ProfileFile> file(String variable, String name, ProfileFile.Type type) {
    String home = variables.getOrDefault("HOME", System.getProperty("user.home"));
    return Optional.of(
            variable(variable)
                .map(text -> Path.of(text.startsWith("~/") ? home + text.substring(1) : text))
                .orElse(Path.of(home, ".aws", name)))
        .filter(Files::isRegularFile)
        .map(path -> ProfileFile.builder().content(path).type(type).build());
  }

  /** Returns a client that asks no instance metadata service for anything. */
  S3ClientBuilder client() {
    S3ClientBuilder builder =
        S3Client.builder()
            .httpClientBuilder(UrlConnectionHttpClient.builder())
            .defaultsMode(DefaultsMode.STANDARD)
            .credentialsProvider(credentials())
            .region(Region.of(region()));
    String endpoint = endpoint();
    return endpoint == null
        ? builder.crossRegionAccessEnabled(true)
        : builder.endpointOverride(URI.create(endpoint)).forcePathStyle(true);
  }

  /** Returns what to add to the message of a failed request. */
  String hint() {
    return credentials() instanceof AnonymousCredentialsProvider
        ? "; it was asked without keys: set AWS_ACCESS_KEY_ID or AWS_PROFILE"
        : "";
  }

  AwsCredentialsProvider credentials() {
    String key = variables.get("AWS_ACCESS_KEY_ID");
    String secret = variables.get("AWS_SECRET_ACCESS_KEY");
    String token = variables.get("AWS_SESSION_TOKEN");
    checkArgument(
        (key == null) == (secret == null), "set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
    if (key != null) {
      return StaticCredentialsProvider.create(
          token == null
              ? AwsBasicCredentials.create(key, secret)
              : AwsSessionCredentials.create(key, secret, token));
    }
    return profile.isPresent() && !isProfileWithoutKeys()
        ? ProfileCredentialsProvider.builder().profileFile(files).profileName(profile.get()).build()
        : AnonymousCredentialsProvider.create();
  }

  /** A profile that is missing, or has any way to get keys, must not turn into an anonymous one. */
  private boolean isProfileWithoutKeys() {
    return profile
        .flatMap(files::profile)
        .filter(
            found -> found.properties().keySet().stream().noneMatch(GIVES_KEYS.asMatchPredicate()))
        .isPresent();
  }

  String region() {
    return variable("AWS_REGION")
        .or(() -> variable("AWS_DEFAULT_REGION"))
        .or(() -> property("region"))
        .orElse("us-east-1");
  }

  /** Returns null for AWS's own. */
  String endpoint() {
    String endpoint =
        variable("AWS_ENDPOINT_URL_S3")
            .or(() -> variable("AWS_ENDPOINT_URL"))
            .or(
                () ->
                    property("services")
                        .flatMap(name -> files.getSection("services", name))
                        .flatMap(section -> section.property("s3.endpoint_url")))
            .or(() -> property("endpoint_url"))
            .orElse(null);
    checkArgument(
        endpoint == null || endpoint.matches("https?://.+"),
        "AWS_ENDPOINT_URL must start with http:// or https://, and so must a profile's endpoint_url");
    return endpoint;
  }

  private Optional<String> variable(String name) {
    return Optional.ofNullable(variables.get(name));
  }

  private Optional<String> property(String name) {
    return profile.flatMap(files::profile).flatMap(found -> found.property(name));
  }
}
