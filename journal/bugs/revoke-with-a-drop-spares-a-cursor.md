# A REVOKE beside a DROP spared a cursor

**Found by** an independent test of the fixes of rights.

**How it showed.** One transaction revoked a view and dropped it. An open cursor fetched all its rows.

**Cause.** A cursor goes by a dropped object's last rights, and history has only its state before the whole commit.

**Fix.** The revision records that the object was altered first, and then only its owner's cursor goes on. Denying every cursor over a dropped table lost, since a swap would end ordinary exports. Recording the last rights instead lost too: a `DROP ... CASCADE` may first remove a restrictive policy, and an undo would then open the table.

**Test.** Two cases of `ResumedCursorTest` failed without the fix.

**Cost.** A revision has one more optional field.
