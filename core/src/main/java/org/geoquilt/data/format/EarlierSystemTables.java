package org.geoquilt.data.format;

import java.util.Set;

/** Says how to read the views that releases before 0.3 stored in their catalogs and backups. */
public final class EarlierSystemTables {
  /** The tables that {@code pg_catalog} had. Any other name without a schema meant a user's. */
  public static final Set<String> NAMES =
      Set.of(
          """
          pg_am pg_attrdef pg_attribute pg_auth_members pg_class pg_collation pg_constraint
          pg_database pg_db_role_setting pg_depend pg_description pg_enum pg_extension pg_index
          pg_inherits pg_namespace pg_policy pg_proc pg_publication pg_publication_namespace
          pg_publication_rel pg_roles pg_sequence pg_settings pg_stat_activity pg_statistic_ext
          pg_stats pg_tables pg_tablespace pg_trigger pg_type pg_user"""
              .split("\\s"));

  private EarlierSystemTables() {}
}
