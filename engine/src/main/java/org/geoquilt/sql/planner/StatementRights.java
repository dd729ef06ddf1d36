package org.geoquilt.sql.planner;

import com.google.common.collect.Maps;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Grant;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Role;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.VisibleSummaries;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * The rights that one statement needs. Each is checked when the statement's names are resolved, and
 * is listed here, so that it can be checked again while the statement runs and when it commits.
 */
public final class StatementRights {
  /** Tells what the rights are, and were. A statement's own snapshot may be older than a REVOKE. */
  public interface Source {
    Authority authorityOf(String role);

    /** Returns what is left of that without the memberships that came after a version. */
    Authority authorityAt(String role, long version);

    /** Returns nothing if the statement has no snapshot. */
    Optional<CommittedStates> states();
  }

  private static final Source ALLOW_ALL =
      new Source() {
        @Override
        public Authority authorityOf(String role) {
          return new Authority(role, Set.of(Role.ADMINISTRATOR.sqlName()), true);
        }

        @Override
        public Authority authorityAt(String role, long version) {
          return authorityOf(role);
        }

        @Override
        public Optional<CommittedStates> states() {
          return Optional.empty();
        }
      };

  record Need(String role, Privilege privilege, long oid, int column) {
    boolean isToRead() {
      return privilege == Privilege.SELECT || privilege == Privilege.USAGE;
    }
  }

  private final String role;
  private final Source source;
  private final Map<Need, CatalogObject> needs = new ConcurrentHashMap<>();
  private final Map<Need, PolicyConditions> filters = new ConcurrentHashMap<>();

  /** The views and functions that may hide something from it, as they were when it was planned. */
  private final Map<Long, CatalogObject> trusted = new ConcurrentHashMap<>();

  private final RunningGrants running = new RunningGrants();
  private final Set<Long> auditedReads = new HashSet<>();
  private final Set<Long> recordedReads = new HashSet<>();
  private final Queue<Consumer<Authority>> conditions = new ConcurrentLinkedQueue<>();
  private boolean conceals;

  private boolean appliesPolicies;
  private boolean readsChangedRows;
  private boolean showsPlan;
  private Consumer<Relation> textListener = _ -> {};

  /** The table whose rows ALTER TABLE is planning to copy, or null. */
  private Table rewritten;

  public StatementRights(String role, Source source) {
    this.role = role;
    this.source = source;
  }

  /** Returns rights that allow everything, for a query that no user wrote. */
  public static StatementRights unrestricted() {
    return new StatementRights(Role.ADMINISTRATOR.sqlName(), ALLOW_ALL);
  }

  /** Returns the role that runs the statement. A view reads as its owner instead. */
  public String role() {
    return role;
  }

  public Authority authority() {
    return authorityOf(role);
  }

  public Authority authorityOf(String other) {
    return source.authorityOf(other);
  }

  Authority authorityAt(String other, long version) {
    return source.authorityAt(other, version);
  }

  Optional<CommittedStates> states() {
    return source.states();
  }

  /**
   * Returns the object with the owner and the protection that it has now. Fails with 42501 if it
   * has been dropped, unless the role is an administrator: nobody can revoke a right on it any
   * more.
   */
  @SuppressWarnings("unchecked") // An object keeps its class when its rights change.
  public <O extends CatalogObject> O current(O object) {
    if (isClosed(object)) {
      throw dropped(object);
    }
    return (O) states().map(states -> states.withLatestRights(object)).orElse(object);
  }

  private boolean isClosed(CatalogObject object) {
    return states().filter(states -> states.isDropped(object)).isPresent()
        && !authority().holds(Role.ADMINISTRATOR);
  }

  private static SqlException dropped(CatalogObject object) {
    return new SqlException(
        SqlState.INSUFFICIENT_PRIVILEGE,
        "permission denied for " + Authority.describe(object) + ", which has been dropped");
  }

  boolean canUse(Schema schema) {
    return !isClosed(schema) && authority().canUse(current(schema));
  }

  /** See {@link Authority#canReadAll}. */
  public boolean canReadAll(Table table, Namespace namespace) {
    return authority().canReadAll(current(table), current(namespace.schemaOf(table)));
  }

  public boolean isSubjectToPolicies(Table table) {
    return authority().isSubjectToPolicies(current(table));
  }

  /** Fails with 42501 unless the statement's role has the privilege on the whole object. */
  public void require(Privilege privilege, CatalogObject object) {
    require(role, privilege, object, Grant.WHOLE);
  }

  /** Requires the privilege for a way of reading or writing to which no policy can be applied. */
  public void requireOnAllRows(Privilege privilege, Table table) {
    require(privilege, table);
    if (isSubjectToPolicies(table)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "this would bypass the row-level security of table \"" + table.name() + "\"");
    }
  }

  /** Requires that one table's files and summaries may become another's, and so its owner's. */
  public void requireCanHandOn(Table source, Table target) {
    Table from = current(source);
    if (Stream.of(authority(), authorityOf(current(target).owningRole()))
        .allMatch(each -> VisibleSummaries.hidesRemovedRows(each, from))) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "only the owner of %s can hand on what it knows of its removed rows"
              .formatted(Authority.describe(from)),
          "Use INSERT ... SELECT.",
          null);
    }
  }

  /** Requires the privilege on each of these columns or, if there are none, on any column. */
  public void require(Privilege privilege, Table table, List<String> columns) {
    if (authority().has(privilege, current(table))) {
      require(privilege, table);
    } else {
      require(role, privilege, table, Authority.ANY_COLUMN);
      columns.forEach(column -> require(role, privilege, table, table.columnId(column)));
    }
  }

  /** Requires what is no privilege, such as to own an object. The condition throws to refuse. */
  public void require(Consumer<Authority> condition) {
    condition.accept(authority());
    conditions.add(condition);
  }

  void require(String holder, Privilege privilege, CatalogObject object, int column) {
    CatalogObject now = current(object);
    Authority authority = authorityOf(holder);
    authority.checkHas(privilege, now, column);
    if (privilege != Privilege.SELECT && now instanceof Table table) {
      states().ifPresent(states -> checkIsOpenToLoaders(privilege, table, column, states.latest()));
    }
    Need need = new Need(holder, privilege, object.oid(), column);
    needs.put(need, now);
    if (privilege == Privilege.SELECT && now instanceof Table table) {
      filters.putIfAbsent(need, PolicyConditions.of(authority, table));
      noteRead(object);
    }
  }

  /** Fails with 42501 if a policy has come to rely on a table that it writes only as a loader. */
  public void checkLoaderLimits(Snapshot latest) {
    needs.forEach(
        (need, object) -> {
          if (need.privilege() != Privilege.SELECT && object instanceof Table table) {
            checkIsOpenToLoaders(need.privilege(), table, need.column(), latest);
          }
        });
  }

  private void checkIsOpenToLoaders(Privilege privilege, Table table, int column, Snapshot latest) {
    Authority writer = authority();
    if (!writer.owns(table)
        && !writer.hasAsOwnerOrGrantee(privilege, table, column)
        && new LoaderLimits(this, latest.namespace()).excludesRowsOf(table)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          Authority.denied(table).getMessage(),
          "A policy relies on its rows, so even a loader needs a grant on it.",
          null);
    }
  }

  /** Turning the audit off counts only once that has been committed, and so recorded. */
  private boolean isAudited(CatalogObject object) {
    return Stream.concat(Stream.of(object), states().flatMap(states -> states.now(object)).stream())
        .anyMatch(each -> each.protection().has(Protection.Option.AUDIT_READS));
  }

  /** Whether an error may show the table's values. It leaves no record in the audit. */
  public boolean canSeeInErrors(Table table, Namespace namespace) {
    return canReadAll(table, namespace) && !isAudited(table);
  }

  void noteRead(CatalogObject object) {
    if (isAudited(object)) {
      auditedReads.add(object.oid());
    }
  }

  /**
   * Plans the copy that takes an altered table's place. It reaches all of that table, whatever its
   * grants and policies say, and everything else with the statement's own rights.
   */
  public <T> T rewriting(Table table, Supplier<T> planning) {
    rewritten = table;
    try {
      return planning.get();
    } finally {
      rewritten = null;
    }
  }

  public boolean isRewriting() {
    return rewritten != null;
  }

  boolean rewrites(Table table) {
    return rewritten != null && rewritten.oid() == table.oid();
  }

  /** Fails with 42501 if a change of roles has taken one of them away. Any thread may call it. */
  public void checkAgain() {
    conditions.forEach(condition -> condition.accept(authority()));
    needs.forEach(this::check);
  }

  /** Also fails if a commit up to this one has taken one away, or has hidden any of its rows. */
  public void checkAgain(Snapshot latest) {
    conditions.forEach(condition -> condition.accept(authority()));
    CommittedStates since =
        new CommittedStates(states().map(CommittedStates::latest).orElse(latest), latest);
    Function<CatalogObject, Stream<CatalogObject>> now =
        object ->
            since.isDropped(object)
                ? atItsEnd(object, latest)
                : Stream.of(since.withLatestRights(object));
    needs.forEach((need, object) -> now.apply(object).forEach(state -> check(need, state)));
    if (!trusted.isEmpty()
        && !filters.keySet().stream()
            .map(needs::get)
            .flatMap(now)
            .allMatch(table -> seesAllOf((Table) table, latest))) {
      trusted.values().forEach(text -> checkUnchanged(text, since));
    }
  }

  /**
   * Returns a check for a running query, which any thread may give a snapshot. It fails if a later
   * commit has taken away what the query reads; see {@link RunningGrants}.
   */
  public Consumer<Snapshot> grantCheck() {
    Optional<Snapshot> planned = states().map(CommittedStates::latest);
    return later ->
        planned
            .filter(then -> then.version() < later.version())
            .map(then -> new CommittedStates(then, later))
            .ifPresent(since -> running.check(needs, role, since, this::authorityOf));
  }

  /** Requires SELECT on a whole table, of which the statement names only these columns. */
  void requireWhole(String holder, Table table, Supplier<List<Integer>> columns) {
    require(holder, Privilege.SELECT, table, Grant.WHOLE);
    running.noteColumns(new Need(holder, Privilege.SELECT, table.oid(), Grant.WHOLE), columns);
  }

  private boolean seesAllOf(Table table, Snapshot latest) {
    return latest
        .namespace()
        .schema(table.schema())
        .filter(schema -> authority().canReadAll(table, schema))
        .isPresent();
  }

  /** Says that a view or function decides what the statement sees of rows that are not its own. */
  void noteRelianceOn(Relation text) {
    trusted.put(text.oid(), text);
  }

  private void checkUnchanged(CatalogObject text, CommittedStates since) {
    Optional<CatalogObject> then = since.then(text);
    if (then.isPresent()
        && !since
            .now(text)
            .map(Stream::of)
            .orElseGet(() -> atItsEnd(text, since.latest()))
            .allMatch(state -> CommittedStates.showSameRows(then.get(), state))) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for %s: it has been changed since the query began"
              .formatted(Authority.describe(text)));
    }
  }

  /**
   * A cursor outlives its table under that table's last rights. Without those, only the owner's
   * does. The rights before the dropping commit count too, since CASCADE may remove a policy first.
   */
  private Stream<CatalogObject> atItsEnd(CatalogObject object, Snapshot latest) {
    return latest.history().revisions().reversed().stream()
        .filter(revision -> revision.oid() == object.oid())
        .findFirst()
        .filter(revision -> revision.before().isPresent())
        .map(revision -> Stream.concat(revision.before().stream(), revision.last().stream()))
        .or(() -> Optional.of(object).filter(authority()::owns).map(Stream::of))
        .orElseThrow(() -> dropped(object));
  }

  private void check(Need need, CatalogObject object) {
    Authority holder = authorityOf(need.role());
    holder.checkHas(need.privilege(), object, need.column());
    PolicyConditions planned = filters.get(need);
    if (planned != null && !PolicyConditions.of(holder, (Table) object).passesAllOf(planned)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for %s: other policies apply than when the query began"
              .formatted(Authority.describe(object)));
    }
  }

  /** Whether it needs a privilege on any object. */
  public boolean needsPrivileges() {
    return !needs.isEmpty();
  }

  /** Returns rights of the same role that need nothing yet. */
  public StatementRights emptyCopy() {
    return new StatementRights(role, source);
  }

  /** Takes on all that another statement needs, as when that one's plan is used again. */
  public void adopt(StatementRights other) {
    needs.putAll(other.needs);
    filters.putAll(other.filters);
    trusted.putAll(other.trusted);
    conditions.addAll(other.conditions);
    auditedReads.addAll(other.auditedReads);
    conceals |= other.conceals;
    appliesPolicies |= other.appliesPolicies;
  }

  /** Takes on the privileges that another statement needed to write. */
  public void adoptWrites(StatementRights other) {
    conditions.addAll(other.conditions);
    needs.putAll(Maps.filterKeys(other.needs, need -> !need.isToRead()));
  }

  /** Returns the oids of the audited relations that it reads, but for those returned before. */
  public List<Long> takeAuditedReads() {
    return auditedReads.stream().filter(recordedReads::add).toList();
  }

  void noteConcealedData() {
    conceals = true;
  }

  /**
   * Whether it reads a table of which its role may not see everything. Its client must then learn
   * nothing of how it runs, since that depends on where the hidden rows lie.
   */
  public boolean conceals() {
    return conceals;
  }

  /** Says that its client will see its plan, which must then owe nothing to hidden summaries. */
  public void noteShowsPlan() {
    showsPlan = true;
  }

  boolean showsPlan() {
    return showsPlan;
  }

  /** The listener is told of each view, function and table with policies before its text runs. */
  public void beforeEachText(Consumer<Relation> listener) {
    textListener = listener;
  }

  void noteText(Relation text) {
    textListener.accept(text);
  }

  void notePolicies() {
    appliesPolicies = true;
  }

  public boolean appliesPolicies() {
    return appliesPolicies;
  }

  /** Says that it reads the rows that it writes, which must then pass the policies for SELECT. */
  public void noteReadsChangedRows() {
    readsChangedRows = true;
  }

  boolean readsChangedRows() {
    return readsChangedRows;
  }
}
