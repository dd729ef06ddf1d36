package org.geoquilt.metadata.member;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.entry.EntryFormat;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/**
 * Group membership, cached under watches: who is in the cluster. What is read is kept until the
 * metadata store reports a change to it, so reading is cheap enough for every call. A node that
 * never asks watches nothing. While the catalog cannot be reached, the last known state is given.
 */
public final class Members {
  private static final Comparator<Member> NATURAL_ORDER =
      Comparator.comparingInt((Member member) -> member.name().length())
          .thenComparing(Member::name);

  private final CatalogEntries entries;
  private final MetadataStore store;
  private final Map<String, Member> known = new ConcurrentHashMap<>();
  private final Set<String> stale = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean watching = new AtomicBoolean();
  private final ReentrantLock reading = new ReentrantLock();
  private volatile boolean listed;
  private volatile List<Member> all;
  private volatile long announcedIn;

  /** What this node's entry among the living says of its sickness; null if that is not known. */
  private volatile String shownSickness = "";

  public Members(CatalogEntries entries) {
    this.entries = entries;
    store = entries.store();
  }

  /** Every member, with worker-2 before worker-10. It is the same object until one changes. */
  public List<Member> all() {
    List<Member> last = all;
    if (last != null && ((listed && stale.isEmpty()) || store.session() == 0)) {
      return last;
    }
    reading.lock();
    try {
      watch();
      if (!listed) {
        list();
      }
      reread(List.copyOf(stale));
      List<Member> current = known.values().stream().sorted(NATURAL_ORDER).toList();
      if (!current.equals(all)) {
        all = current;
      }
      return all;
    } finally {
      reading.unlock();
    }
  }

  /** Returns what {@link #all} does, if that needs no call to the catalog. */
  public Optional<List<Member>> cached() {
    return listed && stale.isEmpty() && !reading.isLocked()
        ? Optional.ofNullable(all)
        : Optional.empty();
  }

  public List<Member> workers() {
    return all().stream().filter(member -> member.role() == Member.Role.WORKER).toList();
  }

  /**
   * Reads the incarnations with which all members last joined, in a few requests. It keeps and
   * watches nothing, so every worker of a large cluster can afford it.
   */
  public List<Long> incarnations() {
    List<String> paths =
        store.list(CatalogEntries.MEMBERS).stream()
            .map(name -> CatalogEntries.path(CatalogEntries.MEMBERS, name))
            .toList();
    return store.readAll(paths).stream()
        .flatMap(Optional::stream)
        .map(
            entry ->
                EntryFormat.decode(
                    CatalogEntries.MEMBERS, entry.data(), CatalogProto.Member.parser()))
        .map(CatalogProto.Member::getIncarnation)
        .toList();
  }

  /** Records the size of a member's heap, which must be done before it joins. */
  public void noteHeap(String name, long bytes) {
    entries.put(heapPath(name), CatalogEntries.scalar(bytes));
  }

  /** Returns the bytes of the smallest heap among the workers that stay. It asks the catalog. */
  public long smallestWorkerHeap() {
    List<String> paths =
        workers().stream()
            .filter(each -> !each.draining())
            .map(each -> heapPath(each.name()))
            .toList();
    return entries.values(paths, CatalogProto.Scalar.parser()).stream()
        .mapToLong(CatalogProto.Scalar::getValue)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private static String heapPath(String name) {
    return CatalogEntries.escapedPath(CatalogEntries.NOTES, "heap-of-" + name);
  }

  /** The names of the workers that are up. */
  public List<String> workersUp() {
    return workers().stream().filter(Member::up).map(Member::name).toList();
  }

  /** Reads only this member, so a worker that talks to a few peers should prefer it. */
  public Optional<Member> named(String name) {
    Member last = known.get(name);
    if (last != null && (!stale.contains(name) || store.session() == 0)) {
      return Optional.of(last);
    }
    reading.lock();
    try {
      watch();
      // Not the one from above: another thread may have read a later one while this one waited.
      Member listedAs = known.get(name);
      if (listedAs == null || stale.contains(name)) {
        reread(List.of(name));
      }
      Member fresh = known.get(name);
      if (!Objects.equals(fresh, listedAs)) {
        all = null;
      }
      return Optional.ofNullable(fresh);
    } finally {
      reading.unlock();
    }
  }

  /** Makes the next read of every member go to the catalog, rather than wait for a report. */
  public void invalidate() {
    stale.addAll(known.keySet());
    listed = false;
  }

  public void invalidate(Member member) {
    stale.add(member.name());
  }

  private void watch() {
    if (watching.compareAndSet(false, true)) {
      store.watch(CatalogEntries.MEMBERS, stale::add, this::invalidate);
      store.watch(CatalogEntries.ALIVE, stale::add, this::invalidate);
    }
  }

  private void list() {
    listed = true;
    try {
      stale.addAll(store.list(CatalogEntries.MEMBERS));
    } catch (RuntimeException e) {
      listed = false;
      throw e;
    }
  }

  /** Reads the members together, since a round trip for each of hundreds takes a second. */
  private void reread(List<String> names) {
    names.forEach(stale::remove);
    try {
      List<String> paths = new ArrayList<>();
      for (String name : names) {
        paths.add(CatalogEntries.path(CatalogEntries.MEMBERS, name));
        paths.add(CatalogEntries.path(CatalogEntries.ALIVE, name));
      }
      Iterator<Optional<MetadataStore.Entry>> read = store.readAll(paths).iterator();
      for (String name : names) {
        Optional<MetadataStore.Entry> registered = read.next();
        Optional<MetadataStore.Entry> alive = read.next();
        Member member = registered.map(entry -> member(name, entry, alive)).orElse(null);
        known.compute(name, (_, _) -> member);
      }
    } catch (RuntimeException e) {
      stale.addAll(names);
      throw e;
    }
  }

  private static Member member(
      String name, MetadataStore.Entry registered, Optional<MetadataStore.Entry> alive) {
    CatalogProto.Member stored =
        EntryFormat.decode(
            CatalogEntries.path(CatalogEntries.MEMBERS, name),
            registered.data(),
            CatalogProto.Member.parser());
    Registration node = registration(stored);
    String path = CatalogEntries.path(CatalogEntries.ALIVE, name);
    Optional<String> sickness =
        alive
            .map(MetadataStore.Entry::data)
            .filter(data -> data.length > 0)
            .map(data -> EntryFormat.decode(path, data, CatalogProto.Sickness.parser()))
            .map(CatalogProto.Sickness::getReason);
    return new Member(
        name,
        node.role(),
        node.address(),
        node.host(),
        node.incarnation(),
        alive.isPresent() && sickness.isEmpty(),
        stored.getDraining(),
        registered.revision(),
        sickness);
  }

  private Optional<CatalogEntries.Read<CatalogProto.Member>> storedEntry(String name) {
    return entries.read(
        CatalogEntries.path(CatalogEntries.MEMBERS, name), CatalogProto.Member.parser());
  }

  private static CatalogProto.Member message(Registration node, boolean draining) {
    CatalogProto.Member.Role role =
        switch (node.role()) {
          case WORKER -> CatalogProto.Member.Role.ROLE_WORKER;
          case GATEWAY -> CatalogProto.Member.Role.ROLE_GATEWAY;
          case COORDINATOR -> CatalogProto.Member.Role.ROLE_COORDINATOR;
        };
    return CatalogProto.Member.newBuilder()
        .setName(node.name())
        .setRole(role)
        .setAddress(node.address())
        .setHost(node.host())
        .setIncarnation(node.incarnation())
        .setDraining(draining)
        .build();
  }

  private static Registration registration(CatalogProto.Member node) {
    Member.Role role =
        switch (node.getRole()) {
          case ROLE_WORKER -> Member.Role.WORKER;
          case ROLE_GATEWAY -> Member.Role.GATEWAY;
          case ROLE_COORDINATOR -> Member.Role.COORDINATOR;
          case ROLE_UNSPECIFIED, UNRECOGNIZED -> throw EntryFormat.unknown(node.getName());
        };
    return new Registration(
        node.getName(), role, node.getAddress(), node.getHost(), node.getIncarnation());
  }

  /** Joins as this node, in place of any earlier process of its name. */
  public void join(Registration node) {
    String path = CatalogEntries.path(CatalogEntries.MEMBERS, node.name());
    CatalogEntries.retryUntil(
        () -> {
          Optional<CatalogEntries.Read<CatalogProto.Member>> old = storedEntry(node.name());
          byte[] data =
              CatalogEntries.encode(
                  message(node, old.isPresent() && old.get().value().getDraining()));
          return announce(
              node,
              old.isPresent()
                  ? new StoreOperation.Replace(path, data, old.get().revision())
                  : new StoreOperation.Create(path, data, false));
        });
  }

  /** Lets peers call a member that has yet to join again. It stays down. */
  public void relocate(String name, String address) {
    String path = CatalogEntries.path(CatalogEntries.MEMBERS, name);
    CatalogEntries.retryUntil(
        () ->
            storedEntry(name)
                .filter(old -> !old.value().getAddress().equals(address))
                .map(
                    old ->
                        new StoreOperation.Replace(
                            path,
                            CatalogEntries.encode(
                                old.value().toBuilder().setAddress(address).build()),
                            old.revision()))
                .map(change -> entries.apply(List.of(change)))
                .orElse(true));
  }

  /** Whether there is a connection, in another session than the one in which this node joined. */
  public boolean mayBeShownAsDown() {
    long session = store.session();
    return session != 0 && session != announcedIn;
  }

  /**
   * Tries to show the node as up again.
   *
   * @return false if another process has joined under its name since, so that this one must stop
   */
  public boolean rejoin(Registration node) {
    Optional<CatalogEntries.Read<CatalogProto.Member>> current =
        storedEntry(node.name()).filter(read -> registration(read.value()).equals(node));
    String path = CatalogEntries.path(CatalogEntries.MEMBERS, node.name());
    current.ifPresent(read -> announce(node, new StoreOperation.Check(path, read.revision())));
    return current.isPresent();
  }

  /**
   * Tries to show the node that joined here as down for this reason, or with none as up again.
   * Costs nothing if it is shown so already.
   */
  public void reportSickness(String name, Optional<String> sickness) {
    String text = sickness.orElse("");
    if (!text.equals(shownSickness)) {
      shownSickness = null;
      byte[] data =
          text.isEmpty()
              ? CatalogEntries.NO_DATA
              : CatalogEntries.encode(CatalogProto.Sickness.newBuilder().setReason(text).build());
      String path = CatalogEntries.path(CatalogEntries.ALIVE, name);
      store
          .read(path)
          .filter(entry -> entry.owner() == announcedIn)
          .filter(
              entry ->
                  entries.apply(List.of(new StoreOperation.Replace(path, data, entry.revision()))))
          .ifPresent(_ -> shownSickness = text);
    }
  }

  private boolean announce(Registration node, StoreOperation condition) {
    String alive = CatalogEntries.path(CatalogEntries.ALIVE, node.name());
    List<StoreOperation> operations = new ArrayList<>(List.of(condition));
    store
        .read(alive)
        .ifPresent(_ -> operations.add(new StoreOperation.Delete(alive, StoreOperation.ANY)));
    operations.add(new StoreOperation.Create(alive, CatalogEntries.NO_DATA, true));
    long session = store.session();
    boolean applied = entries.apply(operations);
    announcedIn = applied ? session : 0;
    shownSickness = "";
    stale.add(node.name());
    return applied;
  }

  /**
   * Marks a worker as one that should hold nothing, or takes the mark away. It survives restarts.
   */
  public void setDraining(String name, boolean draining) {
    CatalogEntries.retryUntil(
        () -> {
          CatalogEntries.Read<CatalogProto.Member> old =
              named(name)
                  .flatMap(_ -> storedEntry(name))
                  .orElseThrow(
                      () -> new SqlException(SqlState.UNDEFINED_OBJECT, name + " is not a member"));
          byte[] data =
              CatalogEntries.encode(old.value().toBuilder().setDraining(draining).build());
          String path = CatalogEntries.path(CatalogEntries.MEMBERS, name);
          return entries.apply(List.of(new StoreOperation.Replace(path, data, old.revision())));
        });
    stale.add(name);
  }

  /** Returns the names of the gateways that are alive, but for this one. */
  public Set<String> gatewaysBeside(String gateway) {
    return all().stream()
        .filter(member -> member.role() == Member.Role.GATEWAY && member.isAlive())
        .map(Member::name)
        .filter(name -> !name.equals(gateway))
        .collect(Collectors.toSet());
  }
}
