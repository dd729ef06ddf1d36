package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.geoquilt.node.ReadIndex.Standing;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReadIndexTest {

  private final Map<String, Standing> reachable = new HashMap<>();
  private final ReadIndex index =
      new ReadIndex(
          () -> List.copyOf(reachable.keySet()), name -> Optional.ofNullable(reachable.get(name)));

  @BeforeEach
  void startWithLeaderAndOneFollower() {
    answer(1, 4, transaction(4, 10));
    answer(2, 4, 0);
    index.chooseIfNeeded();
  }

  @Test
  void testEachReadAsksTheLeaderAgain() {
    assertThat(index.read()).hasValue(transaction(4, 10));
    answer(1, 4, transaction(4, 11));
    assertThat(index.read()).hasValue(transaction(4, 11));
  }

  @Test
  void testLeaderAloneProvesNothing() {
    reachable.remove(Coordinator.name(2));
    assertThat(index.read()).isEmpty();
  }

  @Test
  void testFollowerOutsideAQuorumDoesNotCount() {
    answer(2, 0, 0);
    assertThat(index.read()).isEmpty();
  }

  @Test
  void testDeposedLeaderIsReplaced() {
    answer(2, 5, 0);
    answer(3, 5, transaction(5, 1));
    assertThat(index.read()).isEmpty();

    index.chooseIfNeeded();
    assertThat(index.read()).hasValue(transaction(5, 1));
  }

  @Test
  void testLeaderAtTwoAddressesCountsOnce() {
    reachable.put(Coordinator.name(2), reachable.get(Coordinator.name(1)));
    assertThat(index.read()).isEmpty();
  }

  private void answer(int number, long epoch, long lastCommitted) {
    reachable.put(Coordinator.name(number), new Standing(number, 3, epoch, lastCommitted));
  }

  private static long transaction(long epoch, int counter) {
    return (epoch << Integer.SIZE) + counter;
  }
}
