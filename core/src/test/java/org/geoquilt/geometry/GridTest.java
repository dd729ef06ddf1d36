package org.geoquilt.geometry;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class GridTest {
  private final Random random = new Random(1);

  private double ordinate() {
    double magnitude =
        Math.scalb(random.nextBoolean() ? 1 : random.nextDouble(1, 2), random.nextInt(-30, 60));
    double value = random.nextBoolean() ? magnitude : -magnitude;
    return switch (random.nextInt(4)) {
      case 0 -> Math.nextUp(value);
      case 1 -> Math.nextDown(value);
      default -> value;
    };
  }

  @Test
  void everyOrdinateLiesBetweenTheEdgesOfItsStep() {
    for (int i = 0; i < 100_000; i++) {
      double value = ordinate();
      assertThat(Grid.edge(Grid.step(value)) <= value && value < Grid.edge(Grid.step(value) + 1))
          .as("%s", value)
          .isTrue();
    }
  }

  @Test
  void aPointIsInTheBoxOfItsOwnCellAndOfNoSibling() {
    for (int i = 0; i < 20_000; i++) {
      double x = ordinate();
      double y = ordinate();
      Cell cell = Cell.around(Grid.key(x, y, i), random.nextInt(1, Grid.SPATIAL_LEVELS + 1));
      Cell parent = Cell.around(cell.firstKey(), cell.level() - 1);
      assertThat(parent.children().stream().filter(child -> child.box().contains(x, y)))
          .containsExactly(cell);
    }
  }

  @Test
  void theCurveOnlyEverStepsToANeighbour() {
    for (int i = 0; i < 20_000; i++) {
      long position =
          random.nextLong((1L << (2 * Grid.SPATIAL_LEVELS)) - 1)
              | (1L << (2 * random.nextInt(20))) - 1;
      long here = HilbertCurve.columnAndRow(position);
      long next = HilbertCurve.columnAndRow(position + 1);
      assertThat(Math.abs(next - here)).isIn(1L, 1L << Integer.SIZE);
    }
  }

  @Test
  void rangesMeetAndHoldABoxExactlyWhenTheirCellsDo() {
    for (int i = 0; i < 5_000; i++) {
      List<Cell> cells = new ArrayList<>();
      for (int cell = 0; cell < 6; cell++) {
        cells.add(
            Cell.around(
                Grid.key(random.nextInt(-8, 8), random.nextInt(-8, 8)), random.nextInt(6, 12)));
      }
      KeyRanges ranges = KeyRanges.of(cells);
      int x = random.nextInt(-8, 8);
      int y = random.nextInt(-8, 8);
      Box box = new Box(x, y, x + random.nextInt(4), y + random.nextInt(4));
      assertThat(ranges.intersects(box))
          .isEqualTo(cells.stream().anyMatch(cell -> cell.box().intersects(box)));
      assertThat(ranges.contains(box))
          .isEqualTo(
              KeyRanges.ALL.minus(ranges).cells().stream()
                  .noneMatch(cell -> cell.box().intersects(box)));
      assertThat(ranges.coarsen(2).size()).isLessThanOrEqualTo(2);
      assertThat(ranges.coarsen(2).contains(ranges)).isTrue();
    }
  }
}
