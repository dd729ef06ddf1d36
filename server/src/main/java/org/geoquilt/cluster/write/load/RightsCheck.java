package org.geoquilt.cluster.write.load;

import java.util.Optional;
import org.geoquilt.metadata.RightsBasis;

/** The last check of a load's rights, which must count every change that came before the commit. */
public interface RightsCheck {
  /** For a load of no user's. */
  RightsCheck NONE = () -> {};

  /** Asks the catalog, and throws if a right is gone. */
  void confirm();

  /** Asks nobody. Returns nothing unless the rights hold by what this gateway knows. */
  default Optional<RightsBasis> presume() {
    return Optional.empty();
  }
}
