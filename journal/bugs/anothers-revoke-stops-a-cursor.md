# A change of another user's right stopped a cursor

**Found by** a review of [the fix](revoke-with-a-drop-spares-a-cursor.md) that caused it.

**How it showed.** One transaction changed any grant on a view and dropped it. Every cursor over it but its owner's got 42501.

**Cause.** History recorded only that the object had been changed before it was dropped.

**Fix.** It records the last state too. A cursor must pass under that and under the state before the commit.

**Test.** Two cases of `ResumedCursorTest` failed without the fix.

**Cost.** Such a revision holds a second definition.
