package org.geoquilt.bench.reference;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasQuery;
import org.geoquilt.bench.atlas.QueryParameters;
import org.geoquilt.bench.atlas.Sighting;

/** Computes many answers, each on its own snapshot, in one parallel pass over the sightings. */
public final class ReferenceAnswers {
  /**
   * What a server answered.
   *
   * @param text the rows, as {@code psql -At} prints them
   */
  public record Answer(
      AtlasQuery query, QueryParameters parameters, VisibleRows snapshot, String text) {}

  private ReferenceAnswers() {}

  /**
   * The right text for each answer.
   *
   * @param sightings all that any of the snapshots holds, before corrections
   * @param burnIds those of all burns that any of the snapshots holds
   */
  public static List<String> compute(
      Atlas atlas, Stream<Sighting> sightings, LongStream burnIds, List<Answer> answers) {
    if (answers.isEmpty()) {
      return List.of();
    }
    ReferenceMap map =
        new ReferenceMap(
            atlas, burnIds.filter(id -> anyReadsBurnsOf(answers, atlas.dayOfBurn(id))));
    List<ReferenceQuery> queries =
        answers.stream().map(answer -> new ReferenceQuery(answer, map)).toList();
    GroupTotals[] totals =
        sightings
            .parallel()
            .collect(
                () -> emptyTotals(queries.size()),
                (own, sighting) -> {
                  ReferenceMap.Site site = map.siteOf(sighting);
                  for (int i = 0; i < own.length; i++) {
                    queries.get(i).offer(sighting, site, own[i]);
                  }
                },
                (own, other) -> {
                  for (int i = 0; i < own.length; i++) {
                    own[i].addAll(other[i]);
                  }
                });
    return IntStream.range(0, totals.length)
        .mapToObj(i -> queries.get(i).answer(totals[i], answers.get(i).text))
        .toList();
  }

  private static boolean anyReadsBurnsOf(List<Answer> answers, int day) {
    return answers.stream().anyMatch(answer -> ReferenceQuery.readsBurnsOf(answer, day));
  }

  private static GroupTotals[] emptyTotals(int count) {
    GroupTotals[] totals = new GroupTotals[count];
    Arrays.setAll(totals, _ -> new GroupTotals());
    return totals;
  }
}
