package org.geoquilt.session.system;

import static org.geoquilt.session.system.SystemView.row;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.SequenceOptions;
import org.geoquilt.catalog.SequencePosition;
import org.geoquilt.data.type.NamedOid;
import org.geoquilt.metadata.SequenceCounters;
import org.geoquilt.metadata.version.Oids;

/** The catalogs that list sequences. */
record PgSequences(SystemCatalog database, SequenceCounters counters) {
  List<SystemView> views() {
    return List.of(
        new SystemView(
            "pg_catalog",
            "pg_sequence",
            """
            seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8,
            seqmin int8, seqcache int8, seqcycle bool
            """,
            () -> database.sequences().stream().map(PgSequences::definition)),
        new SystemView(
            "pg_catalog",
            "pg_sequences",
            """
            schemaname name, sequencename name, sequenceowner name, data_type regtype,
            start_value int8, min_value int8, max_value int8, increment_by int8, cycle bool,
            cache_size int8, last_value int8
            """,
            this::states),
        new SystemView(
            "information_schema",
            "sequences",
            """
            sequence_catalog name, sequence_schema name, sequence_name name, data_type varchar,
            numeric_precision int4, numeric_precision_radix int4=2, numeric_scale int4=0,
            start_value varchar, minimum_value varchar, maximum_value varchar, increment varchar,
            cycle_option varchar
            """,
            () ->
                database.sequences().stream()
                    .filter(each -> !each.isOfIdentityColumn())
                    .map(this::standard)));
  }

  private static Object[] definition(Sequence sequence) {
    SequenceOptions options = sequence.options();
    return row(
        Oids.shown(sequence.oid()),
        options.type().oid(),
        options.start(),
        options.increment(),
        options.max(),
        options.min(),
        options.cache(),
        options.cycle());
  }

  private Stream<Object[]> states() {
    List<Sequence> sequences = database.sequences();
    return Streams.zip(sequences.stream(), counters.positions(sequences).stream(), this::state);
  }

  private Object[] state(Sequence sequence, SequencePosition position) {
    SequenceOptions options = sequence.options();
    return row(
        database.schemaOf(sequence),
        sequence.name(),
        sequence.owningRole(),
        NamedOid.of(options.type().oid(), options.type().sqlName()),
        options.start(),
        options.min(),
        options.max(),
        options.increment(),
        options.cycle(),
        options.cache(),
        position.called() && database.authority().hasAnyPrivilege(sequence)
            ? position.last()
            : null);
  }

  private Object[] standard(Sequence sequence) {
    SequenceOptions options = sequence.options();
    return row(
        database.name(),
        database.schemaOf(sequence),
        sequence.name(),
        options.type().sqlName(),
        Byte.SIZE * CatalogType.length(options.type()),
        Long.toString(options.start()),
        Long.toString(options.min()),
        Long.toString(options.max()),
        Long.toString(options.increment()),
        options.cycle() ? "YES" : "NO");
  }
}
