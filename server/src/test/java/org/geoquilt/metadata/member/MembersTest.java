package org.geoquilt.metadata.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.junit.jupiter.api.Test;

public class MembersTest {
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

  @Test
  void testManyMembersAreReadTogether() {
    Members joining = new Catalog(ensemble.connect()).members();
    for (int worker = 0; worker < 100; worker++) {
      joining.join(new Registration("w" + worker, Member.Role.WORKER, "w", "w", 1));
    }
    MetadataStore store = ensemble.connect();
    List<String> requests = new ArrayList<>();
    Members seen = new Catalog(observed(store, requests::add)).members();

    assertThat(seen.workersUp()).hasSize(100);
    assertThat(requests).filteredOn(name -> name.startsWith("read")).hasSize(1);
  }

  private MetadataStore interrupted(MetadataStore store) {
    return observed(
        store,
        method -> {
          if (method.equals("session")) {
            Optional.ofNullable(meanwhile.poll()).ifPresent(Runnable::run);
          }
        });
  }

  /** Reports the name of each method that is called. */
  public static MetadataStore observed(MetadataStore store, Consumer<String> beforeCall) {
    return (MetadataStore)
        Proxy.newProxyInstance(
            MembersTest.class.getClassLoader(),
            new Class<?>[] {MetadataStore.class},
            (_, method, arguments) -> {
              beforeCall.accept(method.getName());
              return method.invoke(store, arguments);
            });
  }
}
