package org.geoquilt.session.statement;

import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.geoquilt.data.format.copy.CopyData;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.optimizer.distribution.WritePlacement;
import org.geoquilt.plan.Plan;

/** The form in which a query's batches hold its rows. */
public sealed interface ResultForm {
  /** Returns the distributed plan that gives this plan's rows in this form. */
  Plan apply(Plan distributed);

  long rowsIn(Batch batch);

  /** As they are. */
  record Rows() implements ResultForm {
    @Override
    public Plan apply(Plan distributed) {
      return distributed;
    }

    @Override
    public long rowsIn(Batch batch) {
      return batch.size();
    }
  }

  /** As the {@link CopyData} that a step makes of them. */
  record Encoded(UnaryOperator<Plan> step) implements ResultForm {
    @Override
    public Plan apply(Plan distributed) {
      return WritePlacement.encoded(distributed, step);
    }

    @Override
    public long rowsIn(Batch batch) {
      return IntStream.range(0, batch.size())
          .mapToLong(row -> CopyData.of(batch, row).rows())
          .sum();
    }
  }
}
