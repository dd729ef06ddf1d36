package org.geoquilt.cluster.write;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.metadata.LoadRecord;
import org.geoquilt.metadata.LoadRequest;
import org.geoquilt.metadata.LoadSignature;
import org.geoquilt.security.Accounts;
import org.junit.jupiter.api.Test;

/** Under labels whose records have a signature, but not the words of definitions. */
class RetryCheckTest {
  private static final Table RETYPED = table(11, Type.BIGINT);
  private static final LoadRecord RETYPING =
      new LoadRecord(
          10,
          "retype",
          LoadRecord.State.COMMITTED,
          5,
          3,
          Optional.of(new LoadSignature("ann", Set.of("t"), 0, Optional.empty())),
          Set.of(RETYPED.id()),
          0,
          Map.of());

  @Test
  void aRetypingToAnotherTypeIsNoRetry() {
    retype(Type.BIGINT, "n");
    assertThatThrownBy(() -> retype(Type.NUMERIC, "n")).hasMessageContaining("other statements");
  }

  private static void retype(Type type, String using) {
    LoadSignature signature =
        LoadSignature.of("ann")
            .plusTables(List.of("t"))
            .scripted(script -> script.then(List.of(type.name(), using)));
    new RetryCheck(RETYPING, new Snapshot(5, List.of(RETYPED), null), Accounts.none())
        .requireLoad(
            new LoadRequest("retype", signature, Set.of(RETYPED.id()), 3),
            List.of(
                new TableEdit(RETYPED, TableEdit.Kind.REPLACE, List.of()),
                new TableEdit(
                    table(21, type).succeeding(RETYPED.ancestry()),
                    TableEdit.Kind.CREATE,
                    List.of())));
  }

  private static Table table(long id, Type type) {
    return new Table(id, "t", List.of(new Column("n", type)), List.of());
  }
}
