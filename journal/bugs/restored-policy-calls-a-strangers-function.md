# A restored policy called a stranger's function

**Found by** an independent test of rights.

**How it showed.** A table and its policy's function were dropped. A loader made a function of that name, `restore --table` bound the policy to it, and the loader read the hidden rows.
The same went for a table that a policy reads, for views, for calls through other functions, and for a later overload under a policy that release 0.3.0 had stored without casts.

**Cause.** A backup holds text, whose names mean whatever the cluster has. Nothing compared that with what they had meant.

**Fix.** After a restore has made its objects, `RestoredBindings` reads what they are bound to from `system.dependencies`. An object of the cluster is wrong if the backup lacks it, or has it with another owner or, for a function or view, another text.
A backup now saves those dependencies too, which shows a wrong overload. For older backups, another role's later overload is suspect. A body that is written as a string is searched for names.
Whatever relies on a wrong object is closed in the restore's own transaction, and named: a table loses its policies, a view gets `security_invoker`, and a materialised view becomes a table.

Refusing the restore lost, since any user could then stop it. Trusting a changed function of the same owner lost too, because all loaders share one owner.
My first version closed sound tables: a view or policy depended on every overload of a name, and not only on the one that it calls. `CallBinding.withoutUncalled` now narrows that.

**Test.** `RestoredBindingsTest`. Without the fix the loader read the hidden row in six of its cases.

**Cost.** If a policy's function was improved after the backup, the restored table comes back closed, and the warning gives the statements that open it again.
