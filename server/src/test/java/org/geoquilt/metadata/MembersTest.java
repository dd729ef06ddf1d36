package org.geoquilt.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.junit.jupiter.api.Test;

class MembersTest {
  private final MemoryEnsemble ensemble = new MemoryEnsemble();

  /** What another thread does while the next caller is on its way to the lock. */
  private final Queue<Runnable> meanwhile = new ArrayDeque<>();

  @Test
  void aMemberThatWentAndCameBackWhileItWasLookedUpIsListedAsUp() {
    Registration node = new Registration("w", Member.Role.WORKER, "w", "w", 1);
    MemoryEnsemble.Client session = ensemble.connect();
    Members own = new Catalog(session).members();
    own.join(node);
    Members seen = new Catalog(interrupted(ensemble.connect())).members();
    assertThat(seen.workersUp()).containsExactly("w");

    session.expire();
    meanwhile.add(
        () -> {
          assertThat(seen.workersUp()).isEmpty();
          own.rejoin(node);
        });

    assertThat(seen.named("w").orElseThrow().up()).isTrue();
    assertThat(seen.workersUp()).containsExactly("w");
  }

  private MetadataStore interrupted(MetadataStore store) {
    return (MetadataStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {MetadataStore.class},
            (_, method, arguments) -> {
              if (method.getName().equals("session")) {
                Optional.ofNullable(meanwhile.poll()).ifPresent(Runnable::run);
              }
              return method.invoke(store, arguments);
            });
  }
}
