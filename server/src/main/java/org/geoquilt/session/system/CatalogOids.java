package org.geoquilt.session.system;

import com.google.common.collect.ObjectArrays;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The OIDs that PostgreSQL gives its catalogs, which {@code pg_dump} has compiled in. */
final class CatalogOids {
  static final long TYPE = 1247;
  static final long PROCEDURE = 1255;
  static final long CLASS = 1259;
  static final long DEFAULT = 2604;
  static final long CONSTRAINT = 2606;
  static final long NAMESPACE = 2615;
  static final long REWRITE = 2618;
  static final long EXTENSION = 3079;
  static final long POLICY = 3256;
  static final long DEFAULT_ACL = 826;

  static final Map<String, Long> BY_NAME =
      Map.of(
          "pg_type",
          TYPE,
          "pg_proc",
          PROCEDURE,
          "pg_class",
          CLASS,
          "pg_attrdef",
          DEFAULT,
          "pg_constraint",
          CONSTRAINT,
          "pg_namespace",
          NAMESPACE,
          "pg_rewrite",
          REWRITE,
          "pg_extension",
          EXTENSION,
          "pg_policy",
          POLICY,
          "pg_default_acl",
          DEFAULT_ACL);

  private static final List<Long> NUMBERED =
      List.of(CONSTRAINT, DEFAULT, REWRITE, POLICY, DEFAULT_ACL);

  private CatalogOids() {}

  /** Returns the OID of a row that has no stored one. It holds for one version of the catalog. */
  static long ofRow(long catalog, long position) {
    return (3L << 30) + ((long) NUMBERED.indexOf(catalog) << 26) + position;
  }

  /** Puts such an OID before each row. */
  static Stream<Object[]> numbered(long catalog, Stream<Object[]> rows) {
    return Streams.mapWithIndex(
        rows, (row, position) -> ObjectArrays.<Object>concat(ofRow(catalog, position), row));
  }
}
