package org.geoquilt.bench.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.bench.timeline.QueryTimeline.Attempt;
import org.junit.jupiter.api.Test;

class QueryTimelineTest {
  @Test
  void testStragglerIsTheTailAndNotTheUsualTask() {
    List<Attempt> tasks =
        IntStream.of(500, 10, 20, 30, 40, 50, 60, 70, 80, 90)
            .mapToObj(end -> new Attempt("w" + end, 2, end, end == 500 ? 400 : 1, 5, 0, 0))
            .toList();

    QueryTimeline timeline = QueryTimeline.of(510, tasks, 0, 50, 1);

    assertThat(List.of(timeline.firstSent(), timeline.half(), timeline.most()))
        .containsExactly(2.0, 50.0, 90.0);
    assertThat(timeline.usual().queued()).isEqualTo(1);
    assertThat(timeline.last().worker()).isEqualTo("w500");
    assertThat(timeline.last().transit()).isEqualTo(93);
  }
}
