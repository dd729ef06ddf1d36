package org.geoquilt.sql.planner;

import com.google.common.collect.Maps;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Grant;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.Role;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Table;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * The rights that one statement needs. Each is checked when the statement's names are resolved, and
 * is listed here, so that it can be checked again while the statement runs and when it commits.
 */
public final class StatementRights {
  /** Tells what the rights are now. A statement's own snapshot may be older than a REVOKE. */
  public interface Source {
    Authority authorityOf(String role);

    /** Returns the object with the owner and the protection that it has now. */
    CatalogObject current(CatalogObject object);
  }

  private static final Source ALLOW_ALL =
      new Source() {
        @Override
        public Authority authorityOf(String role) {
          return new Authority(role, Set.of(Role.ADMINISTRATOR.sqlName()), true);
        }

        @Override
        public CatalogObject current(CatalogObject object) {
          return object;
        }
      };

  private record Need(String role, Privilege privilege, long oid, int column) {}

  private final String role;
  private final Source source;
  private final Map<Need, CatalogObject> needs = new ConcurrentHashMap<>();
  private final Set<Long> auditedReads = new HashSet<>();
  private final Set<Long> recordedReads = new HashSet<>();
  private final Queue<Consumer<Authority>> conditions = new ConcurrentLinkedQueue<>();
  private boolean conceals;
  private boolean omitsPastRows;
  private boolean appliesPolicies;
  private boolean readsChangedRows;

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

  /** See {@link Source#current}. */
  @SuppressWarnings("unchecked") // An object keeps its class when its rights change.
  public <O extends CatalogObject> O current(O object) {
    return (O) source.current(object);
  }

  boolean canUse(Schema schema) {
    return authority().canUse(current(schema));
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
    CatalogObject now = source.current(object);
    authorityOf(holder).checkHas(privilege, now, column);
    needs.put(new Need(holder, privilege, object.oid(), column), now);
    if (privilege == Privilege.SELECT) {
      noteRead(object);
    }
  }

  void noteRead(CatalogObject object) {
    if (source.current(object).protection().has(Protection.Option.AUDIT_READS)) {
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
    needs.forEach(
        (need, object) ->
            authorityOf(need.role()).checkHas(need.privilege(), object, need.column()));
  }

  /** Returns rights of the same role that need nothing yet. */
  public StatementRights emptyCopy() {
    return new StatementRights(role, source);
  }

  /** Takes on all that another statement needs, as when that one's plan is used again. */
  public void adopt(StatementRights other) {
    needs.putAll(other.needs);
    conditions.addAll(other.conditions);
    auditedReads.addAll(other.auditedReads);
    conceals |= other.conceals;
    appliesPolicies |= other.appliesPolicies;
  }

  /** Takes on the privileges that another statement needed to write. */
  public void adoptWrites(StatementRights other) {
    conditions.addAll(other.conditions);
    needs.putAll(Maps.filterKeys(other.needs, need -> need.privilege() != Privilege.SELECT));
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

  void noteOmittedPastRows() {
    omitsPastRows = true;
  }

  /** Whether it reads the past of a table without the rows that were updated or deleted since. */
  public boolean omitsPastRows() {
    return omitsPastRows;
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
