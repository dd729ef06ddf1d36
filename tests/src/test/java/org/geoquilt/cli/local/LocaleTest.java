package org.geoquilt.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command gets its arguments as they were meant, or refuses them. */
@Tag("slow")
class LocaleTest {
  @TempDir private Path release;

  /** The real launcher, with a jar that only points to these very classes. */
  @BeforeEach
  void makeRelease() throws Exception {
    Files.copy(Path.of("geoquilt"), release.resolve("geoquilt"));
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest
        .getMainAttributes()
        .put(
            Attributes.Name.CLASS_PATH,
            Splitter.on(File.pathSeparator)
                .splitToStream(System.getProperty("java.class.path"))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(Collectors.joining(" ")));
    Path jar = Files.createDirectories(release.resolve("lib/cli")).resolve("all.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "LC_ALL=C", "LANG=xx_YY.UTF-8", "LANG=C.UTF-8 LC_TIME=xx_YY"})
  void withoutALocaleTheyAreUtf8(String variables) throws Exception {
    assertThat(complaintAbout("Z\\303\\274rich", variables)).contains("'Zürich'");
  }

  @Test
  void bytesThatAreNoTextAreRefused() throws Exception {
    assertThat(complaintAbout("Z\\374rich", "LANG=C.UTF-8")).contains("an argument is not text");
  }

  @Test
  void soAreSuchBytesInAQueryOnStandardInput() throws Exception {
    assertThat(run("printf 'TABLE Z\\374rich' | bash geoquilt query - --dir none", 1))
        .contains("standard input is not UTF-8");
  }

  @Test
  void numbersAreNotWrittenInTheLocalesDigits() throws Exception {
    String arabic = "JAVA_TOOL_OPTIONS='-Duser.language=ar -Duser.country=EG' ";
    assertThat(run(arabic + "bash geoquilt up --dir none --workers 1000000", 1))
        .contains("1000000 workers");
  }

  /** A full disk is recognised by such a message. */
  @Test
  void testMessagesOfTheSystemAreNotTranslated() throws Exception {
    assertThat(run("LANG=C.UTF-8 LANGUAGE=de bash geoquilt query - --dir none < .", 1))
        .contains("Is a directory");
  }

  /** Of an unknown command, which is given as a format of printf. */
  private String complaintAbout(String command, String variables) throws Exception {
    return run("%s bash geoquilt \"$(printf '%s')\"".formatted(variables, command), 2);
  }

  private String run(String line, int exitCode) throws Exception {
    ProcessBuilder shell =
        new ProcessBuilder("bash", "-c", line)
            .directory(release.toFile())
            .redirectErrorStream(true);
    shell.environment().keySet().removeIf(name -> name.matches("LANG.*|LC_.*"));
    shell.environment().put("JAVA_HOME", System.getProperty("java.home"));
    Process process = shell.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isEqualTo(exitCode);
    return output;
  }
}
