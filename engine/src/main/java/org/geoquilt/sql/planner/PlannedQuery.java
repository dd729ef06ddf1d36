package org.geoquilt.sql.planner;

import java.util.List;
import org.geoquilt.data.type.Column;
import org.geoquilt.plan.Plan;

/** A logical plan, and the names and types of its columns. */
public record PlannedQuery(Plan plan, List<Column> columns) {}
