package org.geoquilt.metadata.version;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Index;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.catalog.ViewSource;
import org.geoquilt.data.type.Column;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * Bounds the text that users put in the catalog, all of which every coordinator holds in its heap.
 */
public final class DefinitionQuota {
  /** No less than one transaction holds, and so than release 0.1 could restore. */
  private static final long MAX_CHARACTERS = 16 << 20;

  /** A user who is no loader can fill so much with the objects of one owner. */
  private static final long SHARE_CHARACTERS = 2 << 20;

  /** All such users together leave this much of the quota, and half of a burst, to the others. */
  private static final long RESERVED_CHARACTERS = MAX_CHARACTERS / 4;

  /** An owner with no more than this may use half of that reserve, and a crowded catalog. */
  private static final long ASSURED_CHARACTERS = 32 << 10;

  /** What a table costs besides its text, and what a column or a rule does. */
  private static final int PER_TABLE = 100;

  private static final int PER_ELEMENT = 4;

  /** So many characters of a commit do not count against the rate. Ordinary tables have fewer. */
  private static final int FREE_CHARACTERS = 16 << 10;

  private static final long BURST_CHARACTERS = 2 * MAX_CHARACTERS;
  private static final double CHARACTERS_A_NANOSECOND = (32 << 10) / 1e9;

  private double tokens = BURST_CHARACTERS;
  private long counted = System.nanoTime();

  /**
   * A token bucket on the definitions that this node changes, since old versions stay for a while.
   */
  public synchronized void charge(Snapshot base, Snapshot next, boolean byLoader, long now) {
    if (!byLoader) {
      checkShare(base.namespace(), next.namespace());
    }
    long written =
        next.namespace().changesSince(base.namespace()).stream()
            .filter(change -> defines(change) || changesProtection(change))
            .mapToLong(change -> size(change.after()))
            .sum();
    tokens =
        Math.min(BURST_CHARACTERS, tokens + Math.max(0, now - counted) * CHARACTERS_A_NANOSECOND);
    counted = now;
    long cost = Math.max(0, written - FREE_CHARACTERS);
    if (cost > 0 && cost > tokens - (byLoader ? 0 : BURST_CHARACTERS / 2.0)) {
      throw new SqlException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "tables and views with long definitions are being changed too often",
          "Try again later. Keep long constants in rows.",
          null);
    }
    tokens -= cost;
  }

  private static boolean changesProtection(Namespace.Change change) {
    return change.after() != null
        && change.before() != null
        && !change.after().protection().equals(change.before().protection());
  }

  private static void checkShare(Namespace base, Namespace next) {
    Set<String> growing =
        next.changesSince(base).stream()
            .filter(change -> size(change.after()) > size(change.before()))
            .map(change -> change.after().owner())
            .collect(Collectors.toSet());
    for (String owner : growing) {
      long owned = ownedBy(owner, next);
      long reserved = owned > ASSURED_CHARACTERS ? RESERVED_CHARACTERS : RESERVED_CHARACTERS / 2;
      if (owned > SHARE_CHARACTERS || size(next) > MAX_CHARACTERS - reserved) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "without the role loader, definitions can grow to %d characters for one owner and %d in all"
                .formatted(SHARE_CHARACTERS, MAX_CHARACTERS - reserved),
            "Drop some, temporary ones too. Keep long constants in rows.",
            null);
      }
    }
  }

  private static long ownedBy(String owner, Namespace namespace) {
    return namespace.relations().stream()
        .filter(each -> each.owner().equals(owner))
        .mapToLong(DefinitionQuota::size)
        .sum();
  }

  /**
   * Checks a change by a user who is no loader while the catalog is crowded. Open transactions keep
   * the earlier states of long definitions, by which such a user could stop every load.
   */
  public static void checkWhileCrowded(Namespace base, Namespace next) {
    if (next.changesSince(base).stream()
        .filter(change -> defines(change) || changesProtection(change))
        .map(change -> change.after().owner())
        .distinct()
        .anyMatch(owner -> ownedBy(owner, next) > ASSURED_CHARACTERS)) {
      throw new SqlException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "the catalog is half full, so only a loader can change the definitions of an owner who has over %d characters"
              .formatted(ASSURED_CHARACTERS),
          "End old transactions and cursors, or drop some definitions.",
          null);
    }
  }

  /** Whether the change writes a definition, and not only rows or nothing. */
  public static boolean defines(Namespace.Change change) {
    return change.after() != null
        && !(change.before() instanceof Table old
            && change.after() instanceof Table table
            && table.acceptsRowsAs(old)
            && table.rules().equals(old.rules()));
  }

  /**
   * A catalog that is over the quota already takes every change that adds nothing. Release 0.1 had
   * none, so a restore may go as far as one burst.
   */
  static void check(Snapshot base, CatalogChange change) {
    Namespace next = change.next().namespace();
    long growth =
        next.changesSince(base.namespace()).stream()
            .mapToLong(each -> size(each.after()) - size(each.before()))
            .sum();
    // The upgrade adds definitions, and must never be refused.
    if (growth > 0
        && !NamespaceUpgrade.isNeededFor(base)
        && size(next) > (change.restores() ? BURST_CHARACTERS : MAX_CHARACTERS)) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the definitions of all tables and views can have "
              + MAX_CHARACTERS
              + " characters together",
          "Drop some; system.definitions lists them. Keep long constants in rows.",
          null);
    }
  }

  private static long size(Namespace namespace) {
    return Stream.concat(namespace.schemas().stream(), namespace.relations().stream())
        .mapToLong(DefinitionQuota::size)
        .sum();
  }

  /** The object may be null. An index is counted with its table, and the schema public is free. */
  static long size(CatalogObject object) {
    return switch (object) {
      case null -> 0;
      case Index _ -> 0;
      case Table table -> sizeOfTable(table) + table.protection().size();
      case UserFunction function ->
          PER_TABLE
              + function.name().length()
              + function.definition().length()
              + size(function.sources())
              + function.protection().size();
      case Schema _, Sequence _ ->
          object.equals(Schema.PUBLIC)
              ? 0
              : PER_TABLE + object.name().length() + object.protection().size();
    };
  }

  private static long sizeOfTable(Table table) {
    long size = PER_TABLE + (long) table.name().length();
    for (Column column : table.columns()) {
      size += PER_ELEMENT + column.name().length();
    }
    for (TableRule rule : table.rules()) {
      size += PER_ELEMENT + size(rule);
    }
    return size;
  }

  private static int size(TableRule rule) {
    return switch (rule) {
      case TableRule.Key key ->
          key.name().length() + key.columns().stream().mapToInt(String::length).sum();
      case TableRule.Check check -> check.name().length() + check.condition().length();
      case TableRule.Default given -> given.value().length();
      case TableRule.Generated generated -> generated.value().length();
      case TableRule.PlainIndex index ->
          index.name().length()
              + index.method().length()
              + index.predicate().length()
              + index.elements().stream()
                  .mapToInt(each -> each.expression().length() + each.options().length())
                  .sum()
              + index.included().stream().mapToInt(String::length).sum();
      case TableRule.Identity _ -> 0;
      case TableRule.EarlierSerial serial -> serial.sequence().length();
      case TableRule.Comment comment -> comment.text().length();
      case TableRule.View view -> view.query().length() + size(view.sources());
    };
  }

  private static int size(List<ViewSource> sources) {
    return sources.stream()
        .flatMap(source -> source.columnNames().stream())
        .mapToInt(column -> PER_ELEMENT + column.length())
        .sum();
  }
}
