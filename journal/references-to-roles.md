# References to roles

## The problem

Roles are stored outside the catalog's versions, so that no snapshot keeps one alive. Owners, grants and policies are inside them. The two were committed apart, so a name could outlive its role, or come to mean another.
A first fix compared a role's id just before the commit. It left the time between that check and the write, and each kind of statement had to ask for it. `OWNER TO` and the owner of a new object did not.

## What is built

- A change of the users that creates or drops a role also adds a version, in the same transaction of the metadata store. On that head it checks that nothing names the role (`RoleReferences`).
- So every other commit either comes before and is seen, or loses the head and decides again.
- A load binds each name that it uses to the role's id (`RoleBindings`). Each attempt to commit compares the ids of all names that the change adds to any object. It reads the difference of two namespaces, so no statement can forget it.

A role cannot be renamed, so a name in the latest version always means the role for which it was written.

## Options that lost

- **Store ids in owners, grants and policies,** as the review of 7e613a31 proposed. It was not built. A grant that races a drop would still dangle, so the check in the commit is needed all the same. Ids would only replace `History.withoutRoles`, which runs at a role's creation. In its place, each reader of an earlier definition would have to deal with an id that has no role, and stored names would need a migration.
- **Let each commit check the revision of the users' entry.** Any user can change that entry, by a new password or default, and could so starve all changes of definitions. It also does nothing for a drop that races a grant.
- **Clean the history at the drop.** The dropped role's earlier views would belong to the administrators at once. Until a namesake comes, they are safer with an owner who has no rights.
