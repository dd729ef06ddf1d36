package org.geoquilt.sql.planner;

import java.util.List;
import java.util.function.Supplier;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.vector.Batch;

/** A table whose rows are made when a query on it is planned, and not when it is described. */
public record VirtualTable(List<Column> columns, Supplier<Batch> rows) {}
