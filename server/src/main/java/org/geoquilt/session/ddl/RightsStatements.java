package org.geoquilt.session.ddl;

import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.statement.RightsChange;
import org.geoquilt.sql.statement.Statement;

/** Runs the statements that change owners, grants and policies, as part of a transaction's load. */
record RightsStatements(StatementContext context, RelationNames names) {
  StatementResult run(Statement.ChangeRights statement) {
    RightsEditor editor =
        new RightsEditor(context, context.transaction().load(statement.tag()), names);
    switch (statement.change()) {
      case RightsChange.Privileges change ->
          new GrantStatement(editor, change, context.rights().authority()).run();
      case RightsChange.GrantedBy(RightsChange.Privileges grant, String written) -> {
        String grantor = editor.role(written);
        editor.checkIsMemberOf(grantor);
        new GrantStatement(editor, grant, context.rights().authorityOf(grantor)).run();
      }
      case RightsChange.RelationOwner change -> new OwnerStatements(editor).run(change);
      case RightsChange.SchemaOwner change -> new OwnerStatements(editor).run(change);
      case RightsChange.ReassignOwned change -> new OwnerStatements(editor).run(change);
      case RightsChange.DropOwned change -> new OwnerStatements(editor).run(change);
      case RightsChange.SetOptions change -> new PolicyStatements(editor).run(change);
      case RightsChange.OfPolicy change -> new PolicyStatements(editor).run(change);
    }
    return new StatementResult.Done(statement.tag());
  }
}
