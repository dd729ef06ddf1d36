package org.geoquilt.session.state;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.geoquilt.catalog.Role;
import org.geoquilt.cluster.dispatch.RoutingOptions;
import org.geoquilt.data.type.TimeSettings;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.security.Ceiling;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.sql.statement.Statement;

/**
 * A session's run-time parameters. As in PostgreSQL, a transaction that aborts takes its changes
 * back.
 */
public final class Settings {
  /** Of all names and values together. */
  private static final int MAX_CHARACTERS = 16_384;

  /** Besides the known ones. No budget counts them, and a user has hundreds of sessions. */
  private static final int MAX_OTHERS = 500;

  private static final Pattern SET_OF_LABEL =
      Pattern.compile(
          "(?i)set\\s++((session|(?<local>local))\\s++)?" + Pattern.quote(Setting.LOAD_LABEL));

  /** As in PostgreSQL, an application's own parameter is among these from its first SET on. */
  private final Map<String, String> initial = new HashMap<>();

  private final Map<String, String> local = new HashMap<>();
  private final Map<String, String> reported = new HashMap<>();
  private Map<String, String> current;
  private Map<String, String> committed;
  private Map<String, String> lastSaved = Map.of();
  private String database;
  private boolean modesAreSettled;
  private boolean hasSavepoint;

  private final LabelFailure labelFailure = new LabelFailure();

  /** That of SET LOCAL ends with its transaction, and so leaves nothing on a pooled connection. */
  private LabelFailure localFailure = new LabelFailure();

  private final AccessControl access;
  private final List<SqlException> ignoredDefaults = new ArrayList<>();

  public Settings(Map<String, String> startup, AccessControl access) {
    this.access = access;
    Setting.KNOWN.forEach((key, setting) -> initial.put(key, setting.initial()));
    access.defaults().forEach(this::applyDefault);
    startup.forEach(this::initialize);
    initial.put(Setting.USER, access.name());
    initial.put(Setting.SUPERUSER, access.authority().holds(Role.ADMINISTRATOR) ? "on" : "off");
    requireFew(initial.size());
    current = Map.copyOf(initial);
    committed = current;
  }

  /** An earlier release may have stored anything, and a user may have lost a default role. */
  private void applyDefault(String name, String value) {
    try {
      initialize(name, value);
    } catch (SqlException refused) {
      ignoredDefaults.add(refused);
    }
  }

  /** Returns why each of the user's stored defaults that was not applied was refused. */
  public List<SqlException> ignoredDefaults() {
    return ignoredDefaults;
  }

  private void initialize(String name, String value) {
    String key = Setting.key(name);
    switch (key) {
      case "user" -> {} // The login has settled it.
      case "database" -> database = value;
      default -> initial.put(key, permitted(key, Setting.named(name).accept(value)));
    }
  }

  /** Every value passes here, whether it comes from a default, the startup packet or SET. */
  private String permitted(String key, String value) {
    if (key.equals(Setting.ROLE) && !value.equals(Setting.NO_ROLE)) {
      access.checkCanSetRole(value);
    }
    return value;
  }

  /** There is one database, which answers to any name. */
  public String database() {
    return database == null ? get(Setting.USER) : database;
  }

  public String get(String name) {
    Optional<Ceiling> ceiling = Ceiling.named(name);
    if (ceiling.isPresent()) {
      return access.ceiling(ceiling.get());
    }
    String key = Setting.key(name);
    String value =
        local.getOrDefault(
            key,
            Setting.isMode(key)
                ? get("default_" + key)
                : current.getOrDefault(key, initial.get(key)));
    if (value == null && Setting.isCustom(key)) {
      throw Setting.unrecognized(name);
    }
    return value == null ? Setting.named(name).initial() : value;
  }

  public Duration duration(String name) {
    return Setting.duration(get(name));
  }

  public TimeSettings timeSettings() {
    return new TimeSettings(
        ZoneSetting.parse(get(ZoneSetting.NAME)).zone(),
        DateStyleSetting.order(get(DateStyleSetting.NAME)));
  }

  /** A null value resets it. A local one lasts until the transaction ends. */
  public void set(String name, String value, boolean isLocal) {
    Setting setting = Setting.named(name);
    String key = Setting.key(name);
    if ((value != null || !names().contains(key))
        && characters() + key.length() + String.valueOf(value).length() > MAX_CHARACTERS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session's parameters can have " + MAX_CHARACTERS + " characters in all");
    }
    if (!Setting.isMode(key) && !names().contains(key)) {
      requireFew(names().size() + 1);
    }
    String original = initial.getOrDefault(key, "");
    String accepted =
        value == null ? original : permitted(key, setting.accept(value, () -> get(name), original));
    if (key.equals(Setting.LOAD_LABEL) && isLocal) {
      localFailure.noteSet(local.getOrDefault(key, ""), accepted);
    } else if (key.equals(Setting.LOAD_LABEL)) {
      noteSessionLabel(accepted);
    }
    if (Setting.isMode(key)) {
      accepted = value == null ? setting.initial() : accepted;
      requireChangeable(key, accepted);
    }
    if (Setting.isCustom(key)) {
      initial.putIfAbsent(key, "");
    }
    if (isLocal || Setting.isMode(key)) {
      local.put(key, accepted);
    } else {
      local.remove(key);
      current = with(current, key, accepted);
    }
  }

  /** Gives a new transaction its modes, which later changes of their defaults do not touch. */
  void beginTransaction() {
    modesAreSettled = false;
    hasSavepoint = false;
    Stream.of(Setting.READ_ONLY, Setting.ISOLATION).forEach(mode -> local.put(mode, get(mode)));
  }

  /** From now on, the transaction can only become read-only. */
  void settleModes() {
    modesAreSettled = true;
  }

  /** So it is while there is a savepoint. */
  void setHasSavepoint(boolean has) {
    hasSavepoint = has;
  }

  private void requireChangeable(String mode, String value) {
    boolean changes =
        mode.equals(Setting.READ_ONLY)
            ? Setting.isOn(get(mode)) && !Setting.isOn(value)
            : !get(mode).equalsIgnoreCase(value);
    if (changes && (modesAreSettled || hasSavepoint)) {
      throw new SqlException(
          SqlState.ACTIVE_TRANSACTION, mode + " must be set before any query or savepoint");
    }
  }

  private static void requireFew(int parameters) {
    if (parameters > Setting.KNOWN.size() + MAX_OTHERS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session can have about " + MAX_OTHERS + " parameters of its own");
    }
  }

  private Set<String> names() {
    return Sets.union(Sets.union(initial.keySet(), current.keySet()), local.keySet());
  }

  private long characters() {
    Map<String, String> unset =
        Maps.filterKeys(initial, key -> !current.containsKey(key) && !local.containsKey(key));
    return Stream.of(current, local, unset)
        .flatMap(values -> values.entrySet().stream())
        .mapToLong(each -> each.getKey().length() + each.getValue().length())
        .sum();
  }

  /** Returns the role that SET ROLE has chosen, or else the user. */
  public String role() {
    String chosen = local.getOrDefault(Setting.ROLE, current.get(Setting.ROLE));
    return chosen.equals(Setting.NO_ROLE) ? access.name() : chosen;
  }

  /** Whether a query should fail if a policy would hide rows from it, as pg_dump asks. */
  public boolean refusesRowSecurity() {
    String value = get("row_security");
    return !value.isEmpty() && !Setting.isOn(value);
  }

  /** As in PostgreSQL, the role stays. */
  public void resetAll() {
    noteSessionLabel(initial.get(Setting.LOAD_LABEL));
    local.keySet().removeIf(key -> !Setting.isMode(key) && !key.equals(Setting.ROLE));
    current = with(initial, Setting.ROLE, current.get(Setting.ROLE));
  }

  /** The label for the next load, or null. */
  String loadLabel() {
    String label = get(Setting.LOAD_LABEL);
    return label.isEmpty() ? null : label;
  }

  /** The digest to store with that label, or null. */
  String loadDigest() {
    return Strings.emptyToNull(get(Setting.LOAD_DIGEST));
  }

  private void noteSessionLabel(String label) {
    labelFailure.noteSet(sessionLabel(), label);
    localFailure.clear();
  }

  private String sessionLabel() {
    return current.get(Setting.LOAD_LABEL);
  }

  /** The label under which the session has had an error or a rollback, unless it was set since. */
  Optional<String> failedLoadLabel() {
    return labelFailure
        .label()
        .filter(_ -> !local.containsKey(Setting.LOAD_LABEL))
        .or(localFailure::label);
  }

  /** Says that the client means to run the statement, which an error may yet prevent. */
  public void noteSent(Statement statement) {
    if (statement instanceof Statement.Set set
        && set.value() != null
        && Setting.key(set.name()).equals(Setting.LOAD_LABEL)) {
      (set.local() ? localFailure : labelFailure).noteSetIsSent();
    }
  }

  /** Says that the client has sent this text, which could not be parsed. */
  public void noteUnparsed(String sql) {
    for (Matcher set = SET_OF_LABEL.matcher(sql); set.find(); ) {
      (set.group("local") != null ? localFailure : labelFailure).noteSetIsSent();
    }
  }

  /** Clears the label and the digest, which the session's own load has just committed. */
  void clearLoadLabel() {
    local.remove(Setting.LOAD_DIGEST);
    String committedLabel = local.remove(Setting.LOAD_LABEL);
    // A local label has only hidden the session's, which is still to name a load.
    if (committedLabel != null
        && loadLabel() != null
        && !committedLabel.equals(loadLabel())
        && labelFailure.label().isEmpty()) {
      return;
    }
    for (String key : List.of(Setting.LOAD_LABEL, Setting.LOAD_DIGEST)) {
      initial.put(key, "");
      current = with(current, key, "");
      committed = with(committed, key, "");
    }
    labelFailure.clear();
  }

  /** What the next savepoint would keep that the last does not. */
  @SuppressWarnings("ReferenceEquality") // Whether it is shared.
  public long bytesOfSavepoint() {
    return SessionMemory.ofItems(local.size() + (current == lastSaved ? 0 : current.size()));
  }

  /** Returns what takes back all later changes. */
  public Runnable savepoint() {
    Map<String, String> earlier = current;
    lastSaved = current;
    Map<String, String> earlierLocal = Map.copyOf(local);
    Runnable ofLabel = labelFailure.savepoint();
    Runnable ofLocalLabel = localFailure.savepoint();
    return () -> {
      ofLabel.run();
      ofLocalLabel.run();
      current = earlier;
      local.clear();
      local.putAll(earlierLocal);
    };
  }

  /** Returns what ends a later READ ONLY, which lasts only as long as its savepoint. */
  public Runnable savepointOfMode() {
    String readOnly = get(Setting.READ_ONLY);
    return () -> local.put(Setting.READ_ONLY, readOnly);
  }

  public boolean hasConformingStrings() {
    return Setting.isOn(get(Setting.CONFORMING_STRINGS));
  }

  public boolean quotesAllIdentifiers() {
    return Setting.isOn(get(Setting.QUOTE_ALL));
  }

  public boolean keepsRowOrder() {
    return Setting.isOn(get(Setting.KEEP_ROW_ORDER));
  }

  public RoutingOptions routingOptions() {
    return new RoutingOptions(
        Setting.isOn(get(Setting.EVEN_SHARES)), Setting.isOn(get(Setting.USE_RIMS)));
  }

  public boolean isReadOnly() {
    return Setting.isOn(get(Setting.READ_ONLY));
  }

  public void commit() {
    endTransaction(true);
    committed = current;
  }

  public void rollback() {
    endTransaction(false);
    current = committed;
  }

  private void endTransaction(boolean commits) {
    local.clear();
    localFailure = new LabelFailure();
    labelFailure.endTransaction(commits, sessionLabel());
    if (labelFailure.label().isPresent()) {
      // RESET must not bring back a label from the startup packet for some later write to commit.
      initial.put(Setting.LOAD_LABEL, "");
    }
  }

  /** Every parameter by its name. */
  public SortedMap<String, String> all() {
    SortedMap<String, String> all = new TreeMap<>();
    current.keySet().forEach(key -> all.put(Setting.named(key).name(), get(key)));
    for (Ceiling ceiling : Ceiling.values()) {
      all.put(ceiling.setting(), access.ceiling(ceiling));
    }
    return all;
  }

  /** Throws unless ALTER ROLE may store this. */
  public static void checkForRole(String name, String value) {
    Optional<Ceiling> ceiling = Ceiling.named(name);
    if (value == null) {
      Setting.requireShort(name);
    } else if (ceiling.isPresent()) {
      ceiling.get().parse(value);
    } else if (Setting.key(name).equals(Setting.LOAD_LABEL)) {
      throw SqlException.unsupported("one load label for all of a role's sessions");
    } else if (Setting.key(name).equals(Setting.CONFORMING_STRINGS) && !Setting.isOn(value)) {
      // A restore would misread the backslashes in its definitions.
      throw SqlException.unsupported("turning " + name + " off for all of a role's sessions");
    } else {
      Setting.named(name).accept(value);
    }
  }

  /** The reported parameters whose values the client has not been told yet. */
  public Map<String, String> takeChanges() {
    Map<String, String> changes = new TreeMap<>();
    Setting.KNOWN.forEach(
        (key, setting) -> {
          if (setting.reported() && !get(key).equals(reported.put(key, get(key)))) {
            changes.put(setting.name(), get(key));
          }
        });
    return changes;
  }

  private static Map<String, String> with(Map<String, String> values, String key, String value) {
    Map<String, String> changed = new HashMap<>(values);
    changed.put(key, value);
    return changed;
  }
}
