# portal-is-no-cursor

**Symptom.** asyncpg's `Cursor.forward` sends `MOVE` with the name of a portal, and got 34000.

**Cause.** The protocol kept the portals, the session kept the cursors, and neither knew the other's names.

**Fix.** `FETCH`, `MOVE` and `CLOSE` find a portal through `Portals`, and check its rights again. Execute reads a declared cursor, and a name that is taken by either gives 42P03.

**Cost.** `FETCH` gives 0A000 for the portal of a change, and for a query with effects or a recursion before its first Execute. `CLOSE ALL` closes no portal.

**Test.** `SharedNamesTest`.
