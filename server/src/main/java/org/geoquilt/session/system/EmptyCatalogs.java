package org.geoquilt.session.system;

import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.catalog.Schema;

/** The catalogs of what Geoquilt does not have. Tools join them with the others all the same. */
final class EmptyCatalogs {
  private static final String LAYOUTS =
      """
      pg_amop: oid oid, amopfamily oid;
      pg_amproc: oid oid, amprocfamily oid;
      pg_cast: oid oid, castsource oid, casttarget oid, castfunc oid, castcontext char,
        castmethod char;
      pg_conversion: oid oid, conname name, connamespace oid, conowner oid;
      pg_enum: oid oid, enumtypid oid, enumsortorder float4, enumlabel name;
      pg_event_trigger: oid oid, evtname name, evtevent name, evtowner oid, evtfoid oid,
        evtenabled char, evttags _text;
      pg_foreign_data_wrapper: oid oid, fdwname name, fdwowner oid, fdwhandler oid,
        fdwvalidator oid, fdwacl _text, fdwoptions _text;
      pg_foreign_server: oid oid, srvname name, srvowner oid, srvfdw oid, srvtype text,
        srvversion text, srvacl _text, srvoptions _text;
      pg_foreign_table: ftrelid oid, ftserver oid, ftoptions _text;
      pg_inherits: inhrelid oid, inhparent oid, inhseqno int4, inhdetachpending bool;
      pg_init_privs: objoid oid, classoid oid, objsubid int4, privtype char, initprivs _text;
      pg_largeobject_metadata: oid oid, lomowner oid, lomacl _text;
      pg_operator: oid oid, oprname name, oprnamespace oid, oprowner oid, oprkind char, oprleft oid,
        oprright oid, oprcode regproc;
      pg_opfamily: oid oid, opfmethod oid, opfname name, opfnamespace oid, opfowner oid;
      pg_partitioned_table: partrelid oid, partstrat char, partclass _oid;
      pg_publication: oid oid, pubname name, pubowner oid, puballtables bool, pubinsert bool,
        pubupdate bool, pubdelete bool, pubtruncate bool, pubviaroot bool;
      pg_publication_namespace: oid oid, pnpubid oid, pnnspid oid;
      pg_publication_rel: oid oid, prpubid oid, prrelid oid, prqual text, prattrs _int2;
      pg_range: rngtypid oid, rngsubtype oid, rngmultitypid oid;
      pg_seclabels: objoid oid, classoid oid, objsubid int4, provider text, label text;
      pg_shdescription: objoid oid, classoid oid, description text;
      pg_shseclabel: objoid oid, classoid oid, provider text, label text;
      pg_statistic_ext: oid oid, stxrelid oid, stxname name, stxnamespace oid, stxowner oid,
        stxstattarget int4, stxkeys _int2, stxkind _text;
      pg_stats: schemaname name, tablename name, attname name, inherited bool, null_frac float4,
        avg_width int4, n_distinct float4, correlation float4;
      pg_subscription: oid oid, subdbid oid, subname name, subowner oid, subenabled bool,
        subbinary bool, substream bool, subtwophasestate char, subdisableonerr bool,
        subconninfo text, subslotname name, subsynccommit text, subpublications _text;
      pg_transform: oid oid, trftype oid, trflang oid, trffromsql oid, trftosql oid;
      pg_trigger: oid oid, tgrelid oid, tgparentid oid, tgname name, tgfoid oid, tgenabled char,
        tgisinternal bool;
      pg_ts_config: oid oid, cfgname name, cfgnamespace oid, cfgowner oid, cfgparser oid;
      pg_ts_dict: oid oid, dictname name, dictnamespace oid, dictowner oid, dicttemplate oid,
        dictinitoption text;
      pg_ts_parser: oid oid, prsname name, prsnamespace oid, prsstart oid, prstoken oid, prsend oid,
        prsheadline oid, prslextype oid;
      pg_ts_template: oid oid, tmplname name, tmplnamespace oid, tmplinit oid, tmpllexize oid""";

  static final List<SystemView> VIEWS =
      Stream.of(LAYOUTS.split(";\n", -1))
          .map(each -> each.split(": ", 2))
          .map(parts -> new SystemView(Schema.PG_CATALOG, parts[0], parts[1], Stream::empty))
          .toList();

  private EmptyCatalogs() {}
}
