package org.geoquilt.data.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class XmlTest {
  @Test
  void testContentNeedsNoRoot() {
    for (String text : List.of("", "plain", "<a/><b/>", "<?xml version=\"1.0\"?>a<b/>")) {
      assertThat(Xml.checkedContent(text)).isEqualTo(text);
      assertThatThrownBy(() -> Xml.checkedDocument(text)).hasMessage("invalid XML document");
    }
    for (String text : List.of("<a>", "</a><a>", "&unknown;")) {
      assertThatThrownBy(() -> Xml.checkedContent(text)).hasMessage("invalid XML content");
    }
  }

  /** The file is malformed, so reading it would fail the check. */
  @Test
  void testReadsNoFile(@TempDir Path directory) throws IOException {
    URI file = Files.writeString(directory.resolve("broken"), "<<<").toUri();
    String text =
        "<!DOCTYPE a SYSTEM '%1$s' [<!ENTITY e SYSTEM '%1$s'><!ENTITY %% p SYSTEM '%1$s'>%%p;]><a>&e;</a>"
            .formatted(file);
    assertThat(Xml.checkedDocument(text)).isEqualTo(text);
  }
}
