package org.geoquilt.differential;

import java.util.List;

/** A statement, and the rows that it must give in some order, as {@code psql -At} prints them. */
record GeneratedQuery(String sql, List<String> rows) {}
