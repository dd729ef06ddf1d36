package org.geoquilt.catalog;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * All schemas and relations, in persistent maps: a change makes a new value that shares nearly
 * everything with the old one, so finding or changing one relation takes logarithmic time.
 *
 * <p>No two schemas have one name, nor do two relations of one schema. That a relation's schema and
 * dependencies exist is not checked here, since a transaction may change them in any order.
 */
public final class Namespace {
  /** It has only the schema public. */
  public static final Namespace EMPTY = new Builder().add(Schema.PUBLIC).build().settled();

  /** An object before and after a change. One of the two is null if it was created or dropped. */
  public record Change(CatalogObject before, CatalogObject after) {
    /** The object as it is afterwards, or as it was if it is gone. */
    public CatalogObject subject() {
      return after == null ? before : after;
    }
  }

  private record Name(long schema, String name) implements Comparable<Name> {
    private static final Comparator<Name> ORDER =
        Comparator.comparingLong(Name::schema).thenComparing(Name::name);

    @Override
    public int compareTo(Name other) {
      return ORDER.compare(this, other);
    }
  }

  private record Dependency(long used, long user) implements Comparable<Dependency> {
    private static final Comparator<Dependency> ORDER =
        Comparator.comparingLong(Dependency::used).thenComparingLong(Dependency::user);

    @Override
    public int compareTo(Dependency other) {
      return ORDER.compare(this, other);
    }
  }

  /** A list of the oids that were changed, the latest first. Its nodes are compared by identity. */
  private static final class History {
    private final long oid;
    private final History earlier;

    History(long oid, History earlier) {
      this.oid = oid;
      this.earlier = earlier;
    }
  }

  private final TreePMap<Long, Schema> schemas;
  private final TreePMap<String, Long> schemaNames;
  private final TreePMap<Long, Relation> relations;
  private final TreePMap<Name, Long> names;
  private final TreePMap<Long, Table> byStorage;
  private final TreePSet<Dependency> dependencies;
  private final History history;

  /** The values of {@link #byStorage}, once somebody has asked for them. */
  private volatile List<Table> tables;

  private Namespace(Builder built) {
    schemas = built.schemas;
    schemaNames = built.schemaNames;
    relations = built.relations;
    names = built.names;
    byStorage = built.byStorage;
    dependencies = built.dependencies;
    history = built.history;
  }

  public Optional<Schema> schema(long oid) {
    return Optional.ofNullable(schemas.get(oid));
  }

  public Optional<Schema> schema(String name) {
    return Optional.ofNullable(schemaNames.get(name)).map(schemas::get);
  }

  public Schema schemaOf(Relation relation) {
    return schema(relation.schema()).orElseThrow();
  }

  public Collection<Schema> schemas() {
    return schemas.values();
  }

  public boolean isTemporary(Relation relation) {
    return schema(relation.schema()).filter(Schema::isTemporary).isPresent();
  }

  /** Returns the schema or the relation with this oid. */
  public Optional<CatalogObject> object(long oid) {
    return Optional.ofNullable(schemas.containsKey(oid) ? schemas.get(oid) : relations.get(oid));
  }

  public Optional<Relation> relation(long oid) {
    return Optional.ofNullable(relations.get(oid));
  }

  public Optional<Relation> relation(long schema, String name) {
    return Optional.ofNullable(names.get(new Name(schema, name))).map(relations::get);
  }

  /** Those of all schemas, in the order of their oids. */
  public Collection<Relation> relations() {
    return relations.values();
  }

  /** Returns the schemas, tables, views, sequences and functions that are not temporary. */
  public Stream<CatalogObject> lastingObjects() {
    return Stream.concat(
        schemas().stream().filter(schema -> !schema.isTemporary()),
        relations().stream().filter(each -> !(each instanceof Index) && !isTemporary(each)));
  }

  /** In the order of their names. */
  public List<Relation> relationsIn(long schema) {
    return names.subMap(new Name(schema, ""), new Name(schema + 1, "")).values().stream()
        .map(relations::get)
        .toList();
  }

  /** The table or view with this oid. */
  public Optional<Table> table(long oid) {
    return relation(oid).filter(Table.class::isInstance).map(Table.class::cast);
  }

  /** The table or view with this {@link Table#id}. */
  Optional<Table> storedAs(long id) {
    return Optional.ofNullable(byStorage.get(id));
  }

  /** All tables and views, in the order of their {@link Table#id}s. */
  public List<Table> tables() {
    List<Table> known = tables;
    if (known == null) {
      known = List.copyOf(byStorage.values());
      tables = known;
    }
    return known;
  }

  public Optional<Sequence> sequence(long oid) {
    return relation(oid).filter(Sequence.class::isInstance).map(Sequence.class::cast);
  }

  public List<Sequence> sequences() {
    return ofType(Sequence.class, relations());
  }

  public List<UserFunction> functions() {
    return ofType(UserFunction.class, relations());
  }

  /** Returns the overloads of one name in a schema. Their signatures are neighbours in order. */
  public List<UserFunction> functions(long schema, String name) {
    Collection<Long> oids =
        names.subMap(new Name(schema, name + "("), new Name(schema, name + ")")).values();
    return ofType(UserFunction.class, oids.stream().map(relations::get).toList());
  }

  /** The relations that have this oid among their {@link Relation#dependencies}. */
  public List<Relation> dependents(long oid) {
    return dependencies
        .subSet(new Dependency(oid, Long.MIN_VALUE), new Dependency(oid, Long.MAX_VALUE))
        .stream()
        .map(dependency -> relations.get(dependency.user()))
        .toList();
  }

  public List<Sequence> sequencesOwnedBy(long table) {
    return ofType(Sequence.class, dependents(table));
  }

  /** The views that read the table or view with this oid. */
  public List<Table> viewsOn(long oid) {
    return ofType(Table.class, dependents(oid)).stream()
        .filter(table -> table.view().isPresent())
        .toList();
  }

  private static <R> List<R> ofType(Class<R> type, Collection<Relation> all) {
    return all.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** The wanted name, with a number added if a relation of the schema has it. */
  public String freeName(long schema, String wanted) {
    return GeneratedNames.numbered(wanted, name -> relation(schema, name).isPresent());
  }

  /** With this object in place of the one that has its oid, or added. */
  public Namespace with(CatalogObject object) {
    return replace(List.of(), List.of(object));
  }

  public Namespace without(CatalogObject object) {
    return replace(List.of(object), List.of());
  }

  /**
   * Takes some objects away and puts others in, all at once, so that one may take the name that
   * another frees. A table brings its indexes along, and these are never given by themselves.
   *
   * @param added each takes the place of the object that has its oid, if there is one
   * @throws org.geoquilt.error.SqlException 42P07 or 42P06 if a name is taken
   */
  public Namespace replace(
      Collection<? extends CatalogObject> removed, Collection<? extends CatalogObject> added) {
    Builder next = new Builder(this);
    removed.forEach(next::remove);
    List<CatalogObject> redefined = new ArrayList<>();
    for (CatalogObject object : added) {
      if (!(object instanceof Table table ? next.tryToUpdateRows(table) : next.has(object))) {
        next.remove(object);
        redefined.add(object);
      }
    }
    redefined.forEach(next::add);
    return next.build();
  }

  /**
   * The schemas, tables and sequences that differ from those of another namespace. If this one was
   * made from the other, only what was changed on the way is looked at.
   */
  public List<Change> changesSince(Namespace base) {
    List<Change> changes = new ArrayList<>();
    for (long oid : oidsChangedSince(base)) {
      addIfChanged(base.schemas.get(oid), schemas.get(oid), changes);
      addIfChanged(base.storedByItself(oid), storedByItself(oid), changes);
    }
    return changes;
  }

  private Set<Long> oidsChangedSince(Namespace base) {
    Set<Long> oids = new TreeSet<>();
    for (History step = history; step != base.history; step = step.earlier) {
      if (step.earlier == null) {
        return Sets.union(
            Sets.union(relations.keySet(), schemas.keySet()),
            Sets.union(base.relations.keySet(), base.schemas.keySet()));
      }
      oids.add(step.oid);
    }
    return oids;
  }

  /** Null for an index, which is part of its table. */
  private Relation storedByItself(long oid) {
    Relation relation = relations.get(oid);
    return relation instanceof Index ? null : relation;
  }

  private static void addIfChanged(CatalogObject before, CatalogObject after, List<Change> all) {
    if (!Objects.equals(before, after)) {
      all.add(new Change(before, after));
    }
  }

  /** An equal namespace that has forgotten how it was made, so that its history does not grow. */
  public Namespace settled() {
    Builder same = new Builder(this);
    same.history = new History(0, null);
    return same.build();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Namespace that && changesSince(that).isEmpty();
  }

  @Override
  public int hashCode() {
    return Objects.hash(schemas.size(), relations.size());
  }

  @Override
  public String toString() {
    return schemas.values() + " " + relations.values();
  }

  /** The maps of a namespace while it is being changed. It keeps them consistent. */
  private static final class Builder {
    private TreePMap<Long, Schema> schemas = TreePMap.empty();
    private TreePMap<String, Long> schemaNames = TreePMap.empty();
    private TreePMap<Long, Relation> relations = TreePMap.empty();
    private TreePMap<Name, Long> names = TreePMap.empty();
    private TreePMap<Long, Table> byStorage = TreePMap.empty();
    private TreePSet<Dependency> dependencies = TreePSet.empty();
    private History history;

    Builder() {}

    Builder(Namespace from) {
      schemas = from.schemas;
      schemaNames = from.schemaNames;
      relations = from.relations;
      names = from.names;
      byStorage = from.byStorage;
      dependencies = from.dependencies;
      history = from.history;
    }

    boolean has(CatalogObject object) {
      return object.equals(schemas.get(object.oid())) || object.equals(relations.get(object.oid()));
    }

    /** Most commits change a table's parts and nothing that the other maps depend on. */
    boolean tryToUpdateRows(Table table) {
      if (!(relations.get(table.oid()) instanceof Table old)
          || old.id() != table.id()
          || !old.identity().equals(table.identity())
          || !old.rules().equals(table.rules())) {
        return false;
      }
      relations = relations.plus(table.oid(), table);
      byStorage = byStorage.plus(table.id(), table);
      history = new History(table.oid(), history);
      return true;
    }

    Builder add(CatalogObject object) {
      history = new History(object.oid(), history);
      switch (object) {
        case Schema schema -> {
          if (schemaNames.containsKey(schema.name())) {
            throw Schema.duplicate(schema.name());
          }
          schemas = schemas.plus(schema.oid(), schema);
          schemaNames = schemaNames.plus(schema.name(), schema.oid());
        }
        case Table table -> {
          byStorage = byStorage.plus(table.id(), table);
          register(table);
          table.indexes().forEach(this::register);
        }
        case Sequence sequence -> register(sequence);
        case UserFunction function -> register(function);
        case Index index -> throw changedByItself(index);
      }
      return this;
    }

    /** Removes whatever has the object's oid now. */
    void remove(CatalogObject object) {
      history = new History(object.oid(), history);
      switch (object instanceof Schema ? schemas.get(object.oid()) : relations.get(object.oid())) {
        case Schema schema -> {
          schemas = schemas.minus(schema.oid());
          schemaNames = schemaNames.minus(schema.name());
        }
        case Table table -> {
          byStorage = byStorage.minus(table.id());
          unregister(table);
          table.indexes().forEach(this::unregister);
        }
        case Sequence sequence -> unregister(sequence);
        case UserFunction function -> unregister(function);
        case Index index -> throw changedByItself(index);
        case null -> {}
      }
    }

    private static IllegalArgumentException changedByItself(Index index) {
      return new IllegalArgumentException(index.name() + " changes only with its table");
    }

    private void register(Relation relation) {
      Name name = new Name(relation.schema(), relation.name());
      if (names.containsKey(name)) {
        throw Relation.duplicate(relation.name());
      }
      relations = relations.plus(relation.oid(), relation);
      names = names.plus(name, relation.oid());
      for (long used : relation.dependencies()) {
        dependencies = dependencies.plus(new Dependency(used, relation.oid()));
      }
    }

    private void unregister(Relation relation) {
      relations = relations.minus(relation.oid());
      names = names.minus(new Name(relation.schema(), relation.name()));
      for (long used : relation.dependencies()) {
        dependencies = dependencies.minus(new Dependency(used, relation.oid()));
      }
    }

    Namespace build() {
      return new Namespace(this);
    }
  }
}
