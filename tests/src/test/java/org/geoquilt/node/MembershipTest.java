package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.node.TestCluster.await;

import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.member.Members;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class MembershipTest {
  @Test
  void aWorkerIsRememberedWhileDownAndReturnsAsAnotherIncarnation() {
    try (TestCluster cluster = new TestCluster(2)) {
      Members members = cluster.catalog().members();
      assertThat(members.workers()).extracting(Member::state).containsExactly("up", "up");
      long before = members.named("worker-2").orElseThrow().incarnation();

      cluster.kill("worker-2");
      await(() -> members.workers().getLast().state().equals("down"));
      cluster.start("worker-2");
      await(() -> members.workers().getLast().up());

      assertThat(members.workers().getLast().incarnation()).isNotEqualTo(before);
    }
  }

  @Test
  @Tag("slow")
  void anotherCoordinatorTakesOverFromTheController() {
    try (TestCluster cluster = new TestCluster(3, 0)) {
      await(() -> cluster.catalog().controller().isPresent());
      String first = cluster.catalog().controller().orElseThrow();

      cluster.kill(first);

      await(() -> cluster.catalog().controller().filter(next -> !next.equals(first)).isPresent());
      cluster.start(first);
    }
  }
}
