package org.geoquilt.sql.analyzer;

import java.util.List;

/**
 * The names of a table's columns, and of those in its primary key if it has one. It may hold the
 * rows of a recursive query.
 */
public record SourceTable(List<String> columns, List<String> key, boolean recursive) {}
