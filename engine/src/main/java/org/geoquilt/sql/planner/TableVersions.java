package org.geoquilt.sql.planner;

import java.util.Optional;
import org.geoquilt.catalog.PastSnapshot;
import org.geoquilt.catalog.Table;

/** Lets one statement read tables at several points in history. */
public interface TableVersions {
  /** Returns the tables at a point that is written as for {@code geoquilt.as_of}. */
  PastSnapshot at(String point);

  /** Returns the tables at the version that the statement reads, without its own changes. */
  PastSnapshot current();

  /** Whether another cluster's backup was restored after one version and up to another. */
  boolean hasRestoreBetween(long since, long until);

  /** Returns an id of the past by which the statement's plans can scan these rows. */
  long register(Table rows);

  Optional<Table> registered(long id);
}
