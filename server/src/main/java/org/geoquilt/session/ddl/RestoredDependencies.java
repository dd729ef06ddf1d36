package org.geoquilt.session.ddl;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.GeneratedNames;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.PastSnapshot;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.RelationIdentity;
import org.geoquilt.catalog.Revision;
import org.geoquilt.catalog.Role;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.SequencePosition;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.catalog.ViewSource;
import org.geoquilt.cluster.write.load.DefinitionEdits;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.SequenceCounters;

/**
 * Puts back the stored sequences and functions that a table from history needs. They keep their
 * oids, so the table's defaults and policies need no change, and a sequence keeps its counter.
 */
record RestoredDependencies(RightsEditor editor, PastSnapshot past, SequenceCounters counters) {
  private Namespace then() {
    return past.definitions().namespace();
  }

  /**
   * Returns the restored table, after giving it the sequences of its source. It must have the
   * source's columns and rules, and may have another oid and other column ids.
   */
  Table restoreSequences(Table source, Table restored) {
    Map<Integer, Sequence> replaced = releaseNewerSequences(source, restored);
    return withSequences(
        source,
        restored,
        (old, column) ->
            restore(old, restored, column, Optional.ofNullable(replaced.get(column.column()))));
  }

  /** Returns a copy of a table, after giving it sequences that count on from the source's. */
  Table copySequences(Table source, Table copy) {
    return withSequences(
        source, copy, (old, column) -> duplicate(old, copy, column, Optional.empty()));
  }

  /** The function stores what takes the place of an owned sequence, and returns its oid. */
  private Table withSequences(
      Table source, Table table, BiFunction<Sequence, Sequence.OwnedBy, Long> successor) {
    Map<Long, Long> successors = new HashMap<>();
    for (Sequence old : then().sequencesOwnedBy(source.oid())) {
      successors.put(old.oid(), successor.apply(old, columnOf(old, source, table)));
    }
    List<TableRule> rules = new ArrayList<>();
    for (TableRule rule : table.rules()) {
      if (!(rule instanceof TableRule.Default value)) {
        rules.add(rule);
        continue;
      }
      List<Long> sequences =
          value.sequences().stream().map(oid -> successors.getOrDefault(oid, oid)).toList();
      if (sequences.stream().allMatch(this::ensureExists)) {
        rules.add(new TableRule.Default(value.column(), value.value(), sequences));
      } else {
        editor.warn(
            SqlState.WARNING,
            "the default of column \"%s\" names a sequence that is gone, and is not restored"
                .formatted(value.column()));
      }
    }
    return table.withDefaults(rules);
  }

  private static Sequence.OwnedBy columnOf(Sequence old, Table source, Table table) {
    String column = source.column(old.ownedBy().orElseThrow().column()).orElseThrow().name();
    return new Sequence.OwnedBy(table.oid(), table.columnId(column), old.isOfIdentityColumn());
  }

  /**
   * Takes from the table those sequences that it has gained since and that no longer fit it, and
   * returns them by column id. One that something else needs is not dropped.
   */
  private Map<Integer, Sequence> releaseNewerSequences(Table source, Table restored) {
    List<Sequence> older = then().sequencesOwnedBy(source.oid());
    Map<Integer, Sequence> released = new HashMap<>();
    for (Sequence sequence : editor.namespace().sequencesOwnedBy(restored.oid())) {
      int column = sequence.ownedBy().orElseThrow().column();
      boolean fits =
          restored.column(column).isPresent()
              && !sequence.isOfIdentityColumn()
              && older.stream()
                  .noneMatch(old -> columnOf(old, source, restored).column() == column);
      if (fits || older.stream().anyMatch(old -> old.oid() == sequence.oid())) {
        continue;
      }
      released.put(column, sequence);
      if (restored.dependencies().contains(sequence.oid())
          || editor.namespace().dependents(sequence.oid()).stream()
              .anyMatch(user -> user.oid() != restored.oid())) {
        editor.load().ddl().put(sequence.withOwnedBy(Optional.empty()));
      } else {
        editor.load().ddl().drop(sequence);
      }
    }
    return released;
  }

  /** A sequence that now belongs elsewhere stays there. */
  private long restore(
      Sequence old, Table table, Sequence.OwnedBy column, Optional<Sequence> replaced) {
    Sequence live = editor.namespace().sequence(old.oid()).orElse(null);
    if (live == null) {
      Sequence last = latest(old);
      String name = GeneratedNames.numbered(old.name(), each -> isTaken(table, each));
      return store(
          old,
          last.withIdentity(last.identity().named(name).withProtection(lastProtection(last))),
          table,
          column,
          replaced);
    }
    boolean isOwn =
        live.ownedBy()
            .map(owner -> owner.table() == table.oid())
            .orElse(live.schema() == table.schema() && live.owner().equals(table.owner()));
    if (isOwn) {
      return store(old, live, table, column, Optional.empty());
    }
    return live.ownedBy().isEmpty() && !column.identity()
        ? live.oid()
        : duplicate(old, table, column, replaced);
  }

  private long duplicate(
      Sequence old, Table table, Sequence.OwnedBy column, Optional<Sequence> replaced) {
    String name =
        GeneratedNames.choose(
            table.name(),
            table.column(column.column()).orElseThrow().name(),
            "seq",
            each -> isTaken(table, each));
    DefinitionEdits edits = editor.load().ddl();
    RelationIdentity identity =
        new RelationIdentity(edits.newOid(), table.schema(), name, table.owner());
    return store(
        old,
        Sequence.create(identity, latest(old).options(), edits.newId()),
        table,
        column,
        replaced);
  }

  /**
   * Stores a sequence with the options of the old one, and returns its oid. It stands at the
   * furthest position that the column's numbers have reached, so it gives none of them again. It
   * takes the grants of a sequence that it replaces, since an existing table keeps its rights.
   */
  private long store(
      Sequence old,
      Sequence sequence,
      Table table,
      Sequence.OwnedBy column,
      Optional<Sequence> replaced) {
    SequencePosition own = editor.context().positionOf(sequence);
    SequencePosition furthest = furthestPosition(old, sequence, own, replaced);
    Sequence stored =
        sequence
            .withIdentity(
                sequence
                    .identity()
                    .inSchema(table.schema())
                    .ownedBy(table.owner())
                    .withProtection(replaced.orElse(sequence).protection()))
            .withOptions(
                old.options().contains(furthest.last()) ? old.options() : sequence.options())
            .withOwnedBy(Optional.of(column));
    if (furthest.equals(own)) {
      editor.load().ddl().put(stored);
    } else {
      editor.load().ddl().restart(stored, furthest);
    }
    return stored.oid();
  }

  /** The position of the sequence itself is given, since others may draw from it meanwhile. */
  private SequencePosition furthestPosition(
      Sequence old, Sequence sequence, SequencePosition own, Optional<Sequence> replaced) {
    Function<Sequence, SequencePosition> positionOf =
        each ->
            each.origin().id() == sequence.origin().id() ? own : editor.context().positionOf(each);
    Stream<SequencePosition> others =
        Streams.concat(
            replaced.map(positionOf).stream(),
            statesSince(old).map(positionOf).filter(SequencePosition::called),
            Stream.concat(statesSince(old), Stream.of(latest(old)))
                .flatMap(each -> counters.leftSince(each, past.version()).stream()),
            boundOfExpiredStates(old).stream());
    Comparator<SequencePosition> ascending = Comparator.comparingLong(SequencePosition::last);
    return Stream.concat(
            Stream.of(latest(old), old).map(positionOf),
            others.filter(at -> old.options().contains(at.last())))
        .max(
            (old.options().ascends() ? ascending : ascending.reversed())
                .thenComparing(SequencePosition::called))
        .orElseThrow();
  }

  /** Returns each state that a later commit has replaced. Every restart has its own position. */
  private Stream<Sequence> statesSince(Sequence old) {
    return past.present().history().revisions().stream()
        .filter(revision -> revision.oid() == old.oid() && revision.version() > past.version())
        .flatMap(revision -> revision.before().stream())
        .map(Sequence.class::cast);
  }

  /** A named snapshot outlives the states after it, so the furthest number stands in for those. */
  private Optional<SequencePosition> boundOfExpiredStates(Sequence old) {
    boolean mayLackStates =
        past.version() < past.present().history().oldest()
            && latest(old).origin().id() != old.origin().id();
    return mayLackStates ? counters.furthestEver(old) : Optional.empty();
  }

  private Sequence latest(Sequence old) {
    return (Sequence) past.latest(old);
  }

  private boolean isTaken(Table table, String name) {
    return name.equals(table.name())
        || editor.names().isTaken(editor.namespace().schemaOf(table), name);
  }

  /** Returns whether what stored SQL reads exists with its columns, or could be put back. */
  boolean ensureExists(ViewSource source) {
    return ensureExists(source.oid())
        && editor.namespace().table(source.oid()).stream()
            .allMatch(table -> table.columnIds().ids().containsAll(source.columnIds()));
  }

  /**
   * Returns whether the relation exists. A dropped sequence or function is put back first, if the
   * caller owns it and may create it, and its name is free.
   */
  private boolean ensureExists(long oid) {
    if (editor.namespace().relation(oid).isPresent()) {
      return true;
    }
    Relation last = lastState(oid).map(Relation.class::cast).orElse(null);
    if (!(last instanceof Sequence || last instanceof UserFunction)) {
      return false;
    }
    Authority caller = editor.context().rights().authority();
    Optional<Schema> schema =
        editor
            .namespace()
            .schema(last.schema())
            .or(
                () ->
                    lastState(last.schema())
                        .flatMap(gone -> editor.namespace().schema(gone.name())))
            .filter(
                each ->
                    caller.has(Privilege.CREATE, each)
                        && !editor.names().isTaken(each, last.name()));
    if (schema.isEmpty() || !caller.owns(last)) {
      return false;
    }
    RelationIdentity identity =
        last.identity()
            .inSchema(schema.get().oid())
            .ownedBy(lastOwner(last))
            .withProtection(lastProtection(last));
    if (last instanceof Sequence sequence) {
      editor.load().ddl().put(sequence.withIdentity(identity).withOwnedBy(Optional.empty()));
      return true;
    }
    // The function is stored first, so that one which calls itself ends the recursion.
    UserFunction function = ((UserFunction) last).withIdentity(identity);
    editor.load().ddl().put(function);
    if (function.sources().stream().allMatch(this::ensureExists)) {
      return true;
    }
    editor.load().ddl().drop(function);
    return false;
  }

  private Optional<CatalogObject> lastState(long oid) {
    return past.present().history().revisions().reversed().stream()
        .filter(revision -> revision.oid() == oid)
        .findFirst()
        .flatMap(Revision::before);
  }

  /** Returns the protection of a dropped object, less the roles that no longer exist. */
  Protection lastProtection(CatalogObject last) {
    return last.protection().withoutDroppedRoles(this::exists);
  }

  /** Returns the owner of a dropped object. The administrators stand in for one that is gone. */
  String lastOwner(CatalogObject last) {
    return exists(last.owningRole()) ? last.owner() : Role.ADMINISTRATOR.sqlName();
  }

  private boolean exists(String role) {
    return !editor.context().rights().authorityOf(role).roles().isEmpty();
  }
}
