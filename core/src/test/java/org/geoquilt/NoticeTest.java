package org.geoquilt;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URISyntaxException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Geometry;

class NoticeTest {
  @Test
  void theWovenClassesComeWithTheirLicences() throws URISyntaxException {
    Path classes =
        Path.of(Geometry.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    assertThat(classes.resolve("META-INF/NOTICE"))
        .content()
        .contains("Eclipse Distribution License", "Charles Karney", "Frank Warmerdam", "IOGP");
  }
}
