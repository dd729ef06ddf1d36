package org.geoquilt.session.statement;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.Role;
import org.geoquilt.security.Accounts;
import org.geoquilt.security.RoleGraph;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.session.state.GatewayServices;
import org.geoquilt.session.state.Settings;
import org.geoquilt.session.system.AuditView;
import org.geoquilt.session.system.HistoryViews;
import org.geoquilt.session.system.LoadFatesView;
import org.geoquilt.session.system.PgSettings;
import org.geoquilt.session.system.PgStatActivity;
import org.geoquilt.session.system.PlainLabelsView;
import org.geoquilt.session.system.ProducersView;
import org.geoquilt.session.system.SchemaDump;
import org.geoquilt.session.system.SystemCatalog;
import org.geoquilt.session.system.SystemTables;
import org.geoquilt.session.system.SystemView;
import org.geoquilt.sql.planner.VirtualTable;

/** The system tables and catalog functions of one statement, which show what its role may see. */
final class StatementCatalog {
  /** The tables of the schema system that a role needs in order to use its own grants. */
  private static final Set<String> OPEN_TO_ALL = Set.of("loads", "snapshot");

  private final StatementContext context;
  private final GatewayServices services;
  private final Settings settings;
  private final AccessControl access;

  private SystemCatalog database;
  private boolean hasLatestUsers;

  StatementCatalog(StatementContext context, GatewayServices services, Settings settings) {
    this.context = context;
    this.services = services;
    this.settings = settings;
    access = context.transaction().access();
  }

  Optional<VirtualTable> virtualTable(String schema, String name) {
    Optional<VirtualTable> table =
        database().view(schema, name).filter(_ -> !AddedSystems.hides(name));
    boolean isPrivileged = RefreshRights.PRIVILEGED.contains(schema + "." + name);
    boolean needsReader = schema.equals("system") && !OPEN_TO_ALL.contains(name);
    return schema.equals("system") || isPrivileged
        ? table.map(found -> guarded(found, needsReader, isPrivileged))
        : table;
  }

  private VirtualTable guarded(VirtualTable table, boolean needsReader, boolean isPrivileged) {
    return new VirtualTable(
        table.columns(),
        () -> {
          catchUpWithUsers();
          if (isPrivileged && context.rights().authority().holds(Role.ADMINISTRATOR)) {
            context.rights().require(access.holding(Role.ADMINISTRATOR));
          } else if (needsReader) {
            context.rights().require(access.holding(Role.READER));
            access.holding(Role.READER).accept(context.catalogAuthority());
          }
          return table.rows().get();
        });
  }

  /** The gateway's copy of the users may lag, and a query of system tables may pin nothing. */
  private void catchUpWithUsers() {
    if (!hasLatestUsers) {
      access.refresh();
      hasLatestUsers = true;
    }
  }

  private RoleGraph latestRoles() {
    catchUpWithUsers();
    return access.roles();
  }

  private Authority catalogAuthority() {
    catchUpWithUsers();
    return context.catalogAuthority();
  }

  SystemCatalog database() {
    if (database == null) {
      List<SystemView> own =
          new ArrayList<>(new SystemTables(services, access, this::catalogAuthority).views());
      own.add(PgSettings.view(settings));
      own.add(
          new ProducersView(services.catalog().loadRecords().producers(), context::snapshot)
              .view());
      own.add(new PlainLabelsView(services.catalog().loadRecords()).view());
      own.add(new LoadFatesView(services.catalog(), access, AddedSystems.TABLE).view());
      own.add(new AuditView(services.catalog().audit(), access).view());
      own.addAll(new HistoryViews(services.catalog(), context::latestDefinitions).views());
      own.add(new PgStatActivity(services, access).view());
      own.addAll(
          new SchemaDump(
                  () ->
                      context
                          .past()
                          .map(past -> HistoryViews.definitionsForDump(past, services.catalog()))
                          .orElseGet(context::snapshot),
                  services.catalog().sequences(),
                  this::visibleAccounts,
                  context::mayWork,
                  context)
              .views());
      database =
          new SystemCatalog(
              settings.database(),
              this::catalogAuthority,
              this::latestRoles,
              context::snapshot,
              services,
              context.names(),
              own);
    }
    return database;
  }

  private Optional<Accounts> visibleAccounts() {
    catchUpWithUsers();
    return Optional.of(services.catalog().users().known())
        .filter(_ -> access.holds(Role.ADMINISTRATOR));
  }
}
