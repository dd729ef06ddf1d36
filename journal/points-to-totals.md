# One path from points to totals

It replaces the [classes](worker-roofline.md#aggregation-by-outcome) and the [group join](group-join.md).
