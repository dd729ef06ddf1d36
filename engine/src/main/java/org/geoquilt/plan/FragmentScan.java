package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;

/**
 * The fragments of one stored giant that meet the task's ranges, one encoded fragment in each row.
 * Another task may give the same fragment.
 */
public record FragmentScan(long table, long homeKey, long rowId) implements Plan {
  @Override
  public List<Type> types() {
    return List.of(Type.BYTEA);
  }

  @Override
  public List<Plan> inputs() {
    return List.of();
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return this;
  }
}
