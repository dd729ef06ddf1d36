package org.geoquilt.session.system;

import java.util.List;
import java.util.stream.Stream;

/** The catalogs of what Geoquilt does not have. Tools join them with the others all the same. */
final class EmptyCatalogs {
  static final List<SystemView> VIEWS =
      List.of(
          empty("pg_collation", "oid oid, collname name, collnamespace oid"),
          empty("pg_enum", "oid oid, enumtypid oid, enumsortorder float4, enumlabel name"),
          empty("pg_inherits", "inhrelid oid, inhparent oid, inhseqno int4, inhdetachpending bool"),
          empty("pg_publication", "oid oid, pubname name, puballtables bool"),
          empty("pg_publication_namespace", "oid oid, pnpubid oid, pnnspid oid"),
          empty(
              "pg_publication_rel",
              "oid oid, prpubid oid, prrelid oid, prqual text, prattrs _int2"),
          empty(
              "pg_statistic_ext",
              """
              oid oid, stxrelid oid, stxname name, stxnamespace oid, stxstattarget int4,
              stxkeys _int2, stxkind _text
              """),
          empty(
              "pg_stats",
              """
              schemaname name, tablename name, attname name, inherited bool, null_frac float4,
              avg_width int4, n_distinct float4, correlation float4
              """),
          empty("pg_tablespace", "oid oid, spcname name"),
          empty("pg_trigger", "oid oid, tgrelid oid, tgname name, tgisinternal bool"));

  private EmptyCatalogs() {}

  private static SystemView empty(String name, String layout) {
    return new SystemView("pg_catalog", name, layout, Stream::empty);
  }
}
