package org.geoquilt.client.load;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.geoquilt.client.ParallelClients;
import org.geoquilt.client.read.InputFile;

/** One machine's files, dealt in turn to its writers. */
public final class FileRowSource implements RowSource {
  /** From all the machines together. They know a worker's share to about 1%. */
  private static final int SAMPLED_FOR_EACH_WORKER = 8192;

  /** Of the heap, for the samples of all the writers. */
  private static final long SAMPLED_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private final FileLoad load;
  private final TargetColumns columns;
  private final ColumnNaming naming;
  private final boolean creates;
  private final SchemaEvolution.Alteration alteration;
  private final int machines;
  private final List<Share> shares = new ArrayList<>();
  private final int writers;

  /** The load's table must have these columns, once it is created or altered. */
  FileRowSource(
      FileLoad load,
      TargetColumns columns,
      boolean creates,
      SchemaEvolution.Alteration alteration,
      int writers,
      int machines) {
    this.alteration = alteration;
    this.creates = creates;
    this.load = load;
    this.columns = columns;
    this.machines = machines;
    naming = new ColumnNaming(columns);
    load.files().forEach(this::nameFields);
    this.writers = Math.min(writers, load.files().size());
    List<String> contents =
        IntStream.range(0, this.writers)
            .parallel()
            .mapToObj(writer -> InputDigest.content(load, files(writer)))
            .toList();
    for (int writer = 0; writer < this.writers; writer++) {
      int number = writer;
      Rows rows =
          (connection, table, sent) -> copy(number, new TargetTable(connection, table), sent);
      String whole = contents.get(writer);
      shares.add(new Share(load.table(), whole + InputDigest.leniency(load), whole, rows));
    }
  }

  /** In the order of the files, and not in that in which the writers come to them. */
  private void nameFields(InputFile file) {
    try {
      naming.nextFile(file).of(file.firstHeading().fields());
    } catch (IllegalArgumentException _) {
      // Its writer reports it, and the other shares are stored.
    }
  }

  @Override
  public List<Share> shares() {
    return shares;
  }

  @Override
  public boolean createsTables() {
    return creates;
  }

  SchemaEvolution.Alteration alteration() {
    return alteration;
  }

  /** Returns the actions of the ALTER TABLE that is committed with the rows. */
  public List<String> alterations() {
    return alteration.actions();
  }

  /** How many rows this machine's shares have set aside, in this attempt or an earlier one. */
  public long rejected() throws IOException {
    long rows = 0;
    for (int writer = 0; writer < writers && load.rejects() != null; writer++) {
      rows += BadRows.countIn(rejectsOf(writer));
    }
    return rows;
  }

  private Path rejectsOf(int writer) {
    return load.rejects() == null ? null : Path.of(load.rejects() + "." + (writer + 1));
  }

  private List<InputFile> files(int writer) {
    return IntStream.iterate(writer, at -> at < load.files().size(), at -> at + writers)
        .mapToObj(load.files()::get)
        .toList();
  }

  /** The bad rows are on disk before the good ones are committed. */
  private void copy(int writer, TargetTable target, LongConsumer sent)
      throws IOException, SQLException {
    try (BadRows bad = new BadRows(rejectsOf(writer))) {
      new RowSender(load, target, columns, naming, bad, sent).send(files(writer));
      bad.publish();
    }
  }

  /** Reads every row, since a file may well be in order of place. */
  @Override
  public Forecast forecast(List<Share> some, int workers, LongConsumer read)
      throws SQLException, InterruptedException {
    RowSample[] samples = new RowSample[some.size()];
    ParallelClients.run(
        some.size(),
        number -> {
          int wanted = Math.ceilDiv(workers * SAMPLED_FOR_EACH_WORKER, machines * some.size());
          samples[number] = new RowSample(wanted, SAMPLED_BYTES / some.size(), read);
          for (InputFile file : files(shares.indexOf(some.get(number)))) {
            // A sample is sent in one COPY, so each of its rows fills every column.
            samples[number].read(
                file, new RowFitter(load, file, columns.withoutDefaults(), naming));
          }
        });
    return new Forecast(
        Arrays.stream(samples).map(this::sampleRows).toList(),
        Arrays.stream(samples).mapToLong(RowSample::seen).sum());
  }

  private SampleRows sampleRows(RowSample sample) {
    Rows rows =
        (connection, table, _) ->
            RowSender.send(new TargetTable(connection, table), columns.all(), sample.rows());
    // Until the end, only the staging table has the new columns.
    String sampled =
        alteration.isEmpty()
            ? load.table()
            : new StagingTables(load.label(), List.of(load.table())).of(load.table());
    return new SampleRows(sampled, sample.factor(), rows);
  }
}
