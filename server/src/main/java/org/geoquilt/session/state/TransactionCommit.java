package org.geoquilt.session.state;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Role;
import org.geoquilt.cluster.lock.TransactionLocks;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.cluster.write.load.RightsCheck;
import org.geoquilt.cluster.write.search.LoadQueries;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.RightsBasis;
import org.geoquilt.metadata.label.LoadRecord;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.session.access.UserChanges;
import org.geoquilt.sql.tree.TableName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The kinds of commit. Each checks its transaction's rights a last time. */
record TransactionCommit(
    GatewayServices services,
    AccessControl access,
    TransactionRights rights,
    TransactionLabel label,
    TransactionAudit audit) {
  private static final Logger LOG = LoggerFactory.getLogger(Transaction.class);

  private record LastCheck(Catalog catalog, AccessControl access, TransactionRights rights)
      implements RightsCheck {
    @Override
    public void confirm() {
      rights.checkAgain(access.latest());
    }

    @Override
    public Optional<RightsBasis> presume() {
      try {
        return catalog.presumeRights(
            known -> {
              access.check();
              rights.checkAgain(known);
            });
      } catch (SqlException _) {
        // The right may have been granted again, so only the catalog can refuse it.
        return Optional.empty();
      }
    }
  }

  void ofUsers(UserChanges changes) {
    services.catalog().checkNotCommitted(authorize(_ -> Optional.empty()));
    changes.commit();
  }

  void ofCommand(Consumer<LoadRequest> command) {
    command.accept(authorize(_ -> Optional.empty()));
  }

  void ofLoad(Load load, LoadQueries queries, TransactionLocks locks) {
    load.checkRights(new LastCheck(services.catalog(), access, rights));
    LoadRequest request = request(name -> oidOf(name, load));
    String name = request.label() == null ? "a load" : "load " + Quoting.forLog(request.label());
    try {
      if (!access.holds(Role.ADMINISTRATOR)) {
        boolean isLoader = access.holds(Role.LOADER);
        load.checkRoom(
            (rows, areSent) -> services.control().historyReserve().check(isLoader, rows, areSent));
      }
      LoadRecord stored = load.commit(request, queries);
      locks.noteCommit(stored.version(), load.successors());
      if (services.catalog().isDurable()) {
        LOG.info("{} is version {}, with {} rows", name, stored.version(), stored.rows());
      }
      services.activity().loaded(stored.rows());
    } catch (SqlException e) {
      if (e.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
        locks.noteDoubt();
      }
      LOG.warn("{} failed with {}: {}", name, e.state().code(), Quoting.forLog(e.getMessage()));
      throw e;
    }
  }

  private LoadRequest authorize(Function<TableName, Optional<Long>> oids) {
    rights.checkAgain(access.latest());
    return request(oids);
  }

  private LoadRequest request(Function<TableName, Optional<Long>> oids) {
    return label.request(oids).withAudit(audit.events());
  }

  private static Optional<Long> oidOf(TableName fullName, Load load) {
    Namespace namespace = load.definitions().namespace();
    return namespace
        .schema(fullName.schema())
        .flatMap(schema -> namespace.relation(schema.oid(), fullName.name()))
        .map(Relation::oid);
  }
}
