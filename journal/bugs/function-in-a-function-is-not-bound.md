# A later overload took over a call under a policy

**Found by** an independent test of rights.

**How it showed.** A policy called `f`, which called `g`. Whoever could create in the schema added a closer overload of `g`, and read the hidden rows. An overload of `f` gave every reader 0A000. A `RETURN` body also read a temporary table of its table's name (`return-body-follows-the-name`).

**Cause.** A function kept only its text. Views and policies chose among all of today's overloads, and looked at their bindings afterwards. `ALTER POLICY` bound even its unchanged conditions again.

**Fix.** A `RETURN` body has sources like a view's, and they are its dependencies. When a view, policy or such a body is made, `CallBinding` casts each argument to the chosen function's type. Bindings by oid alone lost, because a backup holds text: after a restore the later overload would have won again. A body that is not bound, being quoted or of release 0.3, passes over other roles' later overloads under a view or policy.

The first version renamed every call in a body to the bound function, since it compared a source with itself. Only the comparison with PostGIS noticed.

**Test.** `EarlyBindingTest`. Without the fix, `aLaterOverloadTakesOverNoCall` showed the eagle, the inner function could be dropped, and the body read the temporary table.

**Cost.** A definition that calls functions is described once more when it is made. What a `RETURN` body uses is dropped only with `CASCADE`. The catalog has one more optional field.
