package org.geoquilt.cluster.health;

import java.util.Set;
import org.geoquilt.tiling.Layout;

/**
 * What a node knows of the cluster. All of it is only advice: a task sent to the wrong place is
 * answered "missing", or not at all.
 */
public interface ClusterDirectory {
  /** The layout as last seen, and the same object until it changes. Cheap. */
  Layout layout();

  /** The layout after asking the catalog; as last seen if the catalog does not answer soon. */
  Layout refreshLayout();

  /** The layout of a pinned version; the one last seen if the catalog does not answer soon. */
  Layout layoutAt(long version);

  /** The workers that are not known to be down. Cheap. */
  Set<String> liveWorkers();

  /** The nodes that are alive and serve clients. */
  Set<String> liveGateways();
}
