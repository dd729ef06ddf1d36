package org.geoquilt.operator.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LowMemoryKillerTest {
  private final List<Long> stopped = new ArrayList<>();
  private final List<MemoryReservation> held = new ArrayList<>();
  private MemoryBudget node;

  @BeforeEach
  void fill(@TempDir Path directory) {
    node = MemoryBudget.ofNode(1000, directory);
    hold("modest", 250);
    List.of(100, 240, 110, 200).forEach(bytes -> hold("greedy", bytes));
  }

  private void hold(String user, long bytes) {
    hold(user, Quota.UNLIMITED, bytes);
  }

  private void hold(String user, Quota quota, long bytes) {
    MemoryBudget query = node.forQuery(user, quota);
    query.whenPreempted(_ -> stopped.add(bytes));
    held.add(query.reserve("a test"));
    held.getLast().resize(bytes);
  }

  @Test
  void theLargestQueryOfTheGreediestUserMakesRoomAndIsNotWaitedFor() {
    hold("small", 120);
    assertThat(stopped).containsExactly(240L);
    hold("other", 110);
    assertThat(stopped).containsExactly(240L);

    held.forEach(MemoryReservation::close);
    assertThat(node.reserved()).isZero();
  }

  @Test
  void whatIsLentInAdvanceIsBounded() {
    hold("small", 200);
    assertThatThrownBy(() -> hold("other", 200)).hasMessageContaining("out of memory");
    assertThat(stopped).containsExactly(240L);
  }

  @Test
  void nobodyIsStoppedForAUserWhoHoldsMuchOrIsOverTheirQuotaOrCanSpill() {
    assertThatThrownBy(() -> hold("greedy", 50)).hasMessageContaining("out of memory");
    assertThatThrownBy(() -> hold("modest", 50)).hasMessageContaining("out of memory");
    assertThatThrownBy(() -> hold("small", new Quota(40, 0), 50))
        .hasMessageContaining("memory_limit");
    assertThat(node.forQuery("small", Quota.UNLIMITED).reserve("a sort").tryResize(120)).isFalse();
    assertThat(stopped).isEmpty();
  }
}
