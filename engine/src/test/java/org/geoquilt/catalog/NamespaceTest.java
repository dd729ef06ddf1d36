package org.geoquilt.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import java.util.Set;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.junit.jupiter.api.Test;

class NamespaceTest {
  private static final long PUBLIC = Schema.PUBLIC.oid();

  private static Table table(long oid, String name, TableRule... rules) {
    return new Table(oid, name, List.of(new Column("id", Type.INTEGER)), List.of())
        .withRules(List.of(rules));
  }

  private static TableRule.Key key(long oid, String name) {
    return new TableRule.Key(name, List.of("id"), true, true, oid);
  }

  private static Table view(long oid, String name, Table source) {
    List<ViewSource> sources = List.of(ViewSource.of(null, source.name(), source));
    return table(oid, name, new TableRule.View("TABLE " + source.name(), sources, false, true));
  }

  @Test
  void testAllKindsShareTheNamesOfASchema() {
    Table table = table(1, "t", key(2, "k"));
    Namespace namespace = Namespace.EMPTY.with(table).with(view(3, "v", table));
    for (String taken : List.of("t", "k", "v")) {
      assertThatThrownBy(() -> namespace.with(table(4, taken)))
          .hasMessageContaining("already exists");
      assertThatThrownBy(() -> namespace.with(table(4, "u", key(5, taken))))
          .hasMessageContaining("already exists");
      assertThat(namespace.freeName(PUBLIC, taken)).isEqualTo(taken + "1");
    }
  }

  @Test
  void testIndexesMoveAndGoWithTheirTable() {
    Table table = table(1, "t", key(2, "k"));
    Namespace moved =
        Namespace.EMPTY.with(table).with(table.withIdentity(table.identity().inSchema(7)));
    assertThat(moved.relationsIn(PUBLIC)).isEmpty();
    assertThat(moved.relationsIn(7)).extracting(Relation::name).containsExactly("k", "t");
    assertThat(moved.without(table).relations()).isEmpty();
    assertThat(moved.without(table).dependents(1)).isEmpty();
  }

  @Test
  void testTwoTablesSwapTheirNames() {
    Namespace swapped =
        Namespace.EMPTY
            .with(table(1, "a"))
            .with(table(2, "b"))
            .replace(List.of(), List.of(table(1, "b"), table(2, "a")));
    assertThat(swapped.relation(PUBLIC, "a").orElseThrow().oid()).isEqualTo(2);
  }

  @Test
  void testDependentsStayWhenStorageChanges() {
    Table original = table(1, "t");
    Table copy = table(9, "t").withIdentity(original.identity());
    Namespace namespace = Namespace.EMPTY.with(original).with(view(2, "v", original)).with(copy);
    assertThat(namespace.storedAs(1)).isEmpty();
    assertThat(namespace.table(1)).contains(copy);
    assertThat(namespace.viewsOn(copy.oid())).extracting(Table::name).containsExactly("v");
  }

  @Test
  void testHistoryGivesTheSameChangesAsAFullComparison() {
    Random random = new Random(1);
    Namespace base = Namespace.EMPTY;
    for (int round = 0; round < 200; round++) {
      Namespace next = base;
      for (int step = random.nextInt(6); step > 0; step--) {
        int oid = 1 + random.nextInt(12);
        Table table = table(oid, oid + "_" + random.nextInt(2), key(100 + oid, "k" + oid));
        next = random.nextInt(3) == 0 ? next.without(table) : next.with(table);
      }
      assertThat(next.changesSince(base))
          .containsExactlyInAnyOrderElementsOf(next.settled().changesSince(base));
      assertThat(next.equals(base)).isEqualTo(next.tables().equals(base.tables()));
      base = next.settled();
    }
  }

  @Test
  void testGeneratedNamesAreCutAsInPostgresql() {
    assertThat(GeneratedNames.choose("t", "a_b", "key", Set.of("t_a_b_key")::contains))
        .isEqualTo("t_a_b_key1");
    assertThat(GeneratedNames.choose("t".repeat(63), "c".repeat(63), "idx", _ -> false))
        .isEqualTo("t".repeat(29) + "_" + "c".repeat(29) + "_idx");
    assertThat(GeneratedNames.choose("é".repeat(31), "", "pkey", _ -> false))
        .isEqualTo("é".repeat(29) + "_pkey");
  }
}
