package org.geoquilt.bench.mix;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.OutputStream;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasTable;

/**
 * The rows that arrive during the mix: by turns a thousandth more of the sightings, and of the
 * burns. Ids only grow, so the number of loads made names a snapshot, and a test of ids recreates
 * it later on any server.
 */
public record LateLoads(Atlas atlas) {
  private static final int PARTS = 1000;

  /** The first rows of Atlas count as so many of these loads. */
  public static final int IN_FIRST_LOAD = 2 * PARTS;

  private static final int IDS_IN_PIECE = 4096;
  private static final int PIECES_AHEAD = 8;
  private static final Pattern GROWING_TABLE = Pattern.compile("(FROM|JOIN) (sightings|burns) ");

  /** How many of these loads a server has had, counting its first rows as 2,000 of them. */
  public int made(BenchClient client) throws SQLException {
    long sightings = idsIn(client, AtlasTable.SIGHTINGS);
    int part = (int) Math.ceilDiv(sightings * PARTS, atlas.ids(AtlasTable.SIGHTINGS));
    long burns = idsIn(client, AtlasTable.BURNS);
    return burns < idLimit(AtlasTable.BURNS, 2 * part) ? 2 * part - 1 : 2 * part;
  }

  private long idsIn(BenchClient client, AtlasTable table) throws SQLException {
    String sql = "SELECT max(id) + 1 FROM %s WHERE id < %d";
    return client.number(sql.formatted(table.sqlName(), atlas.firstFeedId(table)));
  }

  /** The table of the load that follows so many others. */
  public static AtlasTable table(int made) {
    return made % 2 == 0 ? AtlasTable.SIGHTINGS : AtlasTable.BURNS;
  }

  /** The ids of the load that follows so many others. */
  public Atlas.Ids ids(int made) {
    return atlas.ids(table(made), made / 2, PARTS);
  }

  /**
   * Makes the load that follows so many others, as one COPY of CSV. One thread would take longer to
   * make its text than the server takes to store it, so several make it as it is sent.
   *
   * @return when its last row was sent, on the scale of {@link System#nanoTime}
   */
  long makeNext(BenchClient client, int made) throws SQLException {
    long[] sent = new long[1];
    client.copy(
        table(made).sqlName(),
        out -> {
          writeCsv(table(made), ids(made), out);
          sent[0] = System.nanoTime();
        });
    return sent[0];
  }

  /**
   * Makes the text of that load on this thread, in pieces, since it may be hundreds of megabytes.
   */
  public BenchClient.Csv prepare(int made) {
    Atlas.Ids ids = ids(made);
    List<byte[]> pieces = new ArrayList<>();
    pieces.add(header(table(made)));
    for (long first = ids.first(); first < ids.end(); first += IDS_IN_PIECE) {
      pieces.add(atlas.lines(table(made), piece(ids, first)));
    }
    return out -> {
      for (byte[] piece : pieces) {
        out.write(piece);
      }
    };
  }

  private static byte[] header(AtlasTable table) {
    return (table.header() + "\n").getBytes(US_ASCII);
  }

  private static Atlas.Ids piece(Atlas.Ids ids, long first) {
    return new Atlas.Ids(first, Math.min(ids.end(), first + IDS_IN_PIECE), 1);
  }

  private void writeCsv(AtlasTable table, Atlas.Ids ids, OutputStream out) throws IOException {
    out.write(header(table));
    Queue<CompletableFuture<byte[]>> pieces = new ArrayDeque<>();
    for (long first = ids.first(); first < ids.end() || !pieces.isEmpty(); ) {
      for (; first < ids.end() && pieces.size() < PIECES_AHEAD; first += IDS_IN_PIECE) {
        Atlas.Ids some = piece(ids, first);
        pieces.add(CompletableFuture.supplyAsync(() -> atlas.lines(table, some)));
      }
      out.write(pieces.remove().join());
    }
  }

  /** A query that sees only the first so many loads, and what earlier runs of Peak have fed. */
  String asOf(String sql, int made) {
    return restricted(
        sql, table -> "id < " + idLimit(table, made) + " OR id >= " + atlas.firstFeedId(table));
  }

  private static String restricted(String sql, Function<AtlasTable, String> condition) {
    return GROWING_TABLE
        .matcher(sql)
        .replaceAll(
            match -> {
              String name = match.group(2);
              AtlasTable table = name.equals("burns") ? AtlasTable.BURNS : AtlasTable.SIGHTINGS;
              return "$1 (SELECT * FROM $2 WHERE " + condition.apply(table) + ") ";
            });
  }

  /** A query that sees none of these loads. */
  String beforeAny(String sql) {
    return restricted(sql, table -> "id < " + atlas.ids(table));
  }

  /** The id after a table's last, once so many loads are made. */
  public long idLimit(AtlasTable table, int made) {
    int parts = table == AtlasTable.SIGHTINGS ? (made + 1) / 2 : made / 2;
    return atlas.ids(table) * parts / PARTS;
  }
}
