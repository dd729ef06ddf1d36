package org.geoquilt.bench.mix;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasTable;
import org.geoquilt.client.load.BulkLoad;
import org.geoquilt.client.load.RowSource;

/**
 * One machine's part of Atlas. Any row can be made anywhere, so the first machine samples them all.
 *
 * @param writers how many connections of each machine load sightings; the other tables get one
 */
public record AtlasRowSource(Atlas atlas, BulkLoad.WriterGroup group, int writers)
    implements RowSource {
  /** For each worker, the rows of one sample of sightings, and of the only sample of shapes. */
  private static final int SIGHTINGS_SAMPLED = 8192;

  private static final int SHAPES_SAMPLED = 512;

  /** Two samples know a worker's share to under 1%. */
  private static final int SIGHTING_SAMPLES = 2;

  /** These are all weighed, since the giants among them stand for no other row. */
  private static final int FIRST_RESERVES = 16;

  private record Generated(Atlas atlas, AtlasTable table, Atlas.Ids ids) implements Rows {
    @Override
    public void copy(Connection connection, String into, LongConsumer sent) throws SQLException {
      new BenchClient(connection).copy(into, csv -> atlas.writeCsv(table, ids, csv, sent));
    }
  }

  @Override
  public List<Share> shares() {
    List<Share> shares = new ArrayList<>();
    for (AtlasTable table : AtlasTable.values()) {
      int each = table == AtlasTable.SIGHTINGS ? writers : 1;
      for (int writer = 0; writer < each; writer++) {
        long part = (group.machine() - 1L) * each + writer;
        Atlas.Ids ids = atlas.ids(table, part, (long) group.machines() * each);
        String content = atlas.scale() + " " + atlas.seed() + " " + ids;
        shares.add(new Share(table.sqlName(), content, new Generated(atlas, table, ids)));
      }
    }
    return shares;
  }

  @Override
  public Forecast forecast(List<Share> shares, int workers, LongConsumer read) {
    List<SampleRows> sampleRows = new ArrayList<>();
    long rows = 0;
    for (AtlasTable table : AtlasTable.values()) {
      long unsent =
          shares.stream()
              .map(share -> (Generated) share.rows())
              .filter(share -> share.table == table)
              .mapToLong(share -> share.ids.end() - share.ids.first())
              .sum();
      rows += unsent;
      if (group.machine() == 1 && unsent > 0) {
        double left = Math.min(1, (double) unsent * group.machines() / atlas.ids(table));
        sampleRows.addAll(sampleRows(table, workers, left));
      }
    }
    return new Forecast(sampleRows, rows);
  }

  /** For a table of which only some fraction is left to be sent. */
  private List<SampleRows> sampleRows(AtlasTable table, long workers, double left) {
    long whole = table == AtlasTable.RESERVES ? FIRST_RESERVES : 0;
    List<SampleRows> sampleRows = new ArrayList<>();
    sampleRows.add(sampleRows(table, new Atlas.Ids(0, whole, 1), 1));
    boolean points = table == AtlasTable.SIGHTINGS;
    int samples = points ? SIGHTING_SAMPLES : 1;
    long wanted = workers * samples * (points ? SIGHTINGS_SAMPLED : SHAPES_SAMPLED);
    long factor = Math.max(1, atlas.ids(table) / wanted);
    for (int sample = 0; sample < samples; sample++) {
      Atlas.Ids ids = new Atlas.Ids(whole + sample, atlas.ids(table), factor * samples);
      sampleRows.add(sampleRows(table, ids, Math.max(1, factor * left)));
    }
    return sampleRows;
  }

  private SampleRows sampleRows(AtlasTable table, Atlas.Ids ids, double factor) {
    return new SampleRows(table.sqlName(), factor, new Generated(atlas, table, ids));
  }
}
