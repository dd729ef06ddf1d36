package org.geoquilt.session.state;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.geoquilt.catalog.Role;
import org.geoquilt.data.type.TimeSettings;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.security.Ceiling;
import org.geoquilt.session.access.AccessControl;

/**
 * A session's run-time parameters. As in PostgreSQL, a transaction that aborts takes its changes
 * back.
 */
public final class Settings {
  /** Of all names and values together. */
  private static final int MAX_CHARACTERS = 16_384;

  /** Besides the known ones. No budget counts them, and a user has hundreds of sessions. */
  private static final int MAX_OTHERS = 500;

  private final Map<String, String> initial = new HashMap<>();
  private final Map<String, String> local = new HashMap<>();
  private final Map<String, String> reported = new HashMap<>();
  private Map<String, String> current;
  private Map<String, String> committed;
  private Map<String, String> lastSaved = Map.of();
  private String database;
  private boolean modesAreSettled;
  private boolean hasSavepoint;

  /** The label, if it has named a drop since it was last set. */
  private String labelOfDrop;

  private ScriptProgress scriptProgress;

  /** Any one that a {@link LabelledDrop} has spared since the label was last reset, or null. */
  private String sparedTable;

  /** The loads since the last reset that were not repeated, and may be missed; or null. */
  private ResentSteps.Missed missedLoad;

  /** The label that was set at the last definition without a key, or null. */
  private String preparedLabel;

  private final AccessControl access;

  public Settings(Map<String, String> startup, AccessControl access) {
    this.access = access;
    Setting.KNOWN.forEach((key, setting) -> initial.put(key, setting.initial()));
    access.defaults().forEach(this::initialize);
    startup.forEach(this::initialize);
    initial.put(Setting.USER, access.name());
    initial.put(Setting.SUPERUSER, access.holds(Role.ADMINISTRATOR) ? "on" : "off");
    requireFew(initial.size());
    current = Map.copyOf(initial);
    committed = current;
  }

  private void initialize(String name, String value) {
    switch (Setting.key(name)) {
      case "user" -> {} // The login has settled it.

      case "database" -> database = value;

      default -> initial.put(Setting.key(name), Setting.named(name).accept(value));
    }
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
        local.getOrDefault(key, Setting.isMode(key) ? get("default_" + key) : current.get(key));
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
    if ((value != null || !current.containsKey(key))
        && characters() + key.length() + String.valueOf(value).length() > MAX_CHARACTERS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session's parameters can have " + MAX_CHARACTERS + " characters in all");
    }
    if (!Setting.isMode(key)
        && !Setting.KNOWN.containsKey(key)
        && !current.containsKey(key)
        && !local.containsKey(key)) {
      requireFew(current.size() + local.size() + 1);
    }
    String original = initial.getOrDefault(key, "");
    String accepted = value == null ? original : setting.accept(value, () -> get(name), original);
    if (key.equals(Setting.LOAD_LABEL) && accepted.equals(labelOfDrop)) {
      labelOfDrop = null;
    } else if (key.equals(Setting.LOAD_LABEL) && accepted.isEmpty()) {
      sparedTable = null;
      missedLoad = null;
    }
    if (Setting.isMode(key)) {
      accepted = value == null ? setting.initial() : accepted;
      requireChangeable(key, accepted);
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

  private long characters() {
    return Stream.of(current, local)
        .flatMap(values -> values.entrySet().stream())
        .mapToLong(each -> each.getKey().length() + each.getValue().length())
        .sum();
  }

  public void resetAll() {
    sparedTable = null;
    missedLoad = null;
    local.keySet().removeIf(key -> !Setting.isMode(key));
    current = Map.copyOf(initial);
  }

  /** The label for the next load, or null. */
  String loadLabel() {
    String label = get(Setting.LOAD_LABEL);
    return label.isEmpty() ? null : label;
  }

  /** Present if the label has named a drop since it was set. It still names the next load. */
  Optional<ScriptProgress> scriptProgress() {
    return Optional.ofNullable(labelOfDrop)
        .filter(label -> label.equals(loadLabel()))
        .map(_ -> scriptProgress);
  }

  Optional<String> sparedTable() {
    return Optional.ofNullable(sparedTable);
  }

  void noteSpared(String table) {
    sparedTable = table;
  }

  Optional<ResentSteps.Missed> missedLoad() {
    return Optional.ofNullable(missedLoad);
  }

  void noteMissed(ResentSteps.Missed load) {
    missedLoad = missedLoad == null ? load : missedLoad.and(load);
  }

  void notePreparation(String label) {
    preparedLabel = label;
  }

  boolean hasPrepared(String label) {
    return label.equals(preparedLabel);
  }

  void noteLabelledDrop(ScriptProgress progress) {
    labelOfDrop = loadLabel();
    scriptProgress = progress;
  }

  /**
   * Uses the label up. A load does that however it ends, so no other load can be mistaken for it.
   */
  public String takeLoadLabel() {
    String label = loadLabel();
    local.remove(Setting.LOAD_LABEL);
    initial.put(Setting.LOAD_LABEL, "");
    current = with(current, Setting.LOAD_LABEL, "");
    committed = with(committed, Setting.LOAD_LABEL, "");
    return label;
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
    return () -> {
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

  public void commit() {
    local.clear();
    committed = current;
  }

  public void rollback() {
    local.clear();
    current = committed;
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

  /**
   * Throws unless ALTER ROLE may store this, so that no stored value can keep a user from logging
   * in.
   */
  public static void checkForRole(String name, String value) {
    Optional<Ceiling> ceiling = Ceiling.named(name);
    if (value == null) {
      Setting.requireShort(name);
    } else if (ceiling.isPresent()) {
      ceiling.get().parse(value);
    } else if (Setting.key(name).equals(Setting.LOAD_LABEL)) {
      throw SqlException.unsupported("one load label for all of a role's sessions");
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
