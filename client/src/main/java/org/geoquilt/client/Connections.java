package org.geoquilt.client;

import java.sql.Connection;
import java.sql.SQLException;

/** Connects to the gateway of some number, or to the next one that answers. */
public interface Connections {
  Connection open(int number) throws SQLException;
}
