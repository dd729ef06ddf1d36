package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.format.copy.CopyData;
import org.geoquilt.data.format.copy.CopyOptions;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;

/**
 * The rows of a COPY TO, encoded as {@link CopyData}.
 *
 * @param zone the id of the session's time zone
 */
public record CopyOutput(Plan input, List<Column> columns, CopyOptions options, String zone)
    implements DistributedPlan {
  @Override
  public List<Type> types() {
    return CopyData.TYPES;
  }

  @Override
  public List<Plan> inputs() {
    return List.of(input);
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return new CopyOutput(rewrite.apply(input), columns, options, zone);
  }

  @Override
  public String describe() {
    return "Encode for COPY";
  }
}
