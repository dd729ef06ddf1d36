package org.geoquilt.session.state;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/** How far a session has come in a script that began with a {@link LabelledDrop}. */
final class ScriptProgress {
  /** Keys that its steps have used. A later step of the same words is no retry of those. */
  private final Set<String> keys = new HashSet<>();

  /** Names of the tables that it has dropped or defined in this run. */
  private final Set<String> renewed = new HashSet<>();

  private final boolean followsAnother;
  private final boolean isReplay;

  /**
   * @param followsAnother whether an earlier run has committed a drop under the label
   * @param isReplay whether this one's first drop was passed over for that
   */
  ScriptProgress(boolean followsAnother, boolean isReplay) {
    this.followsAnother = followsAnother;
    this.isReplay = isReplay;
  }

  boolean followsAnother() {
    return followsAnother;
  }

  boolean isReplay() {
    return isReplay;
  }

  void use(String key) {
    keys.add(key);
  }

  boolean hasUsed(String key) {
    return keys.contains(key);
  }

  void renew(Collection<String> tables) {
    renewed.addAll(tables);
  }

  boolean hasRenewedAny(Collection<String> tables) {
    return tables.stream().anyMatch(renewed::contains);
  }
}
