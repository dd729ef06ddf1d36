package org.geoquilt.session.statement;

import com.google.common.collect.Sets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Role;
import org.geoquilt.catalog.Table;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.function.SequenceCalls;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.planner.StatementRights;

/**
 * What the query of a materialised view may ask of the session. As in PostgreSQL, it runs as the
 * view's owner. But other roles may have written the views, functions and policies under it, and
 * may read what it stores, so it must show them nothing that only that owner can see.
 */
final class RefreshRights {
  /** The system tables that show an administrator more than others. */
  static final Set<String> PRIVILEGED =
      Set.of(
          "system.audit",
          "system.definitions",
          "system.load_fates",
          "system.queries",
          "pg_catalog.pg_stat_activity");

  private static final Pattern IDENTIFYING =
      Pattern.compile(
          "(current_|session_)?user|current_(role|setting)|pg_has_role|has_\\w+_privilege|row_security_active");

  private final Table view;
  private final RefreshParameters parameters;
  private final StatementRights ofOwner;

  /** The owners of the texts that run, but for any that has all the rights of the view's owner. */
  private final Set<Authority> authors = new LinkedHashSet<>();

  /** Those of them who choose what is stored, unlike the author of a policy. */
  private final List<Authority> readers;

  RefreshRights(
      Table view, StatementRights ofOwner, List<Relation> texts, RefreshParameters parameters) {
    this.parameters = parameters;
    this.view = view;
    this.ofOwner = ofOwner;
    texts.forEach(this::admit);
    readers = List.copyOf(authors);
    // Only planning finds out which policies apply, and what those call.
    ofOwner.beforeEachText(this::admit);
  }

  private void admit(Relation text) {
    parameters.admit(text);
    Authority author = ofOwner.authorityOf(text.owningRole());
    if (!author.hasPrivilegesOf(ofOwner.role())) {
      checkUsesNoSequence(text);
      authors.add(author);
    }
  }

  /** A function cannot do that in any case. */
  private static void checkUsesNoSequence(Relation text) {
    if (text instanceof Table inner
        && inner.view().isPresent()
        && Lexer.tokens(inner.view().orElseThrow().query()).stream()
            .anyMatch(
                token -> token.names(token.text()) && SequenceCalls.isFunction(token.text()))) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "%s of \"%s\" would use a sequence with another's rights"
              .formatted(Authority.describe(text), text.owningRole()));
    }
  }

  Authority owner() {
    return ofOwner.authority();
  }

  /** Returns the authority by which the catalogs decide what to hide. */
  Authority sharedAuthority() {
    Authority shared = ofOwner.authority();
    for (Authority author : authors) {
      shared =
          new Authority(
              shared.name(),
              Sets.filter(author.roles(), shared::hasPrivilegesOf),
              author.bypassesRowSecurity()
                  && (shared.bypassesRowSecurity() || shared.holds(Role.ADMINISTRATOR)));
    }
    return shared;
  }

  void checkCanRead(String systemTable) {
    parameters.checkCanRead(systemTable);
    if (PRIVILEGED.contains(systemTable)) {
      throw SqlException.unsupported("refreshing a view that reads " + systemTable);
    }
  }

  /** A policy that asks who is reading would give another's view the rows of this one's owner. */
  void checkCanCall(String function, List<Expr> arguments) {
    parameters.checkCanCall(function, arguments);
    if (ofOwner.appliesPolicies() && IDENTIFYING.matcher(function).matches()) {
      for (Authority author : readers) {
        if (author.has(Privilege.SELECT, view, Authority.ANY_COLUMN)) {
          throw new SqlException(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "a definition of \"%s\" would store the rows that a policy shows to \"%s\""
                  .formatted(author.name(), ofOwner.role()),
              "Check its text, and give it the owner of the materialized view.",
              null);
        }
      }
    }
  }
}
