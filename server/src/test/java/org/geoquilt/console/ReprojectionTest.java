package org.geoquilt.console;

import static org.assertj.core.api.Assertions.assertThat;

import org.geoquilt.crs.AddedDefinitions;
import org.geoquilt.geometry.Box;
import org.junit.jupiter.api.Test;

class ReprojectionTest {
  private static Box inDegrees(Box box, int srid) {
    return new Reprojection(() -> AddedDefinitions.NONE).inDegrees(box, srid);
  }

  @Test
  void aBoxAroundAPoleReachesIt() {
    Box around = new Box(-2e6, -2e6, 2e6, 2e6);
    assertThat(inDegrees(around, 3413).contains(new Box(-180, 75, 180, 90))).isTrue();
    assertThat(inDegrees(around, 3031).contains(new Box(-180, -90, 180, -75))).isTrue();
  }

  @Test
  void aBoxAcrossTheDateLineReachesItFromBothSides() {
    Box pacific = inDegrees(new Box(-4e6, -1e6, 9.1e6, 1e6), 3832);
    assertThat(pacific.contains(new Box(-180, 0, 180, 1))).isTrue();
  }

  @Test
  void anotherBoxStaysSmall() {
    Box zone = inDegrees(new Box(4e5, 5e6, 6e5, 5.2e6), 32632);
    assertThat(new Box(7, 45, 11, 47).contains(zone)).isTrue();
  }
}
