# A gateway that was cut off refused a new user's password (open)

**Shown by** run 95 of [the check of the promises](../promise-check.md), once. While gateway-2 was isolated, a user who had just been made got 28P01 there. P33 asks for 58000.
In the same run, while a coordinator was stopped, one query got 28000, which says that its user was dropped, locked out or given a new password, where the check had not foreseen that code.

**Found by** that check, in its last run.

**Cause.** Not established. Both fit a gateway that checks a login by its last copy of the users. Both are refusals: nobody read what they may not.

**Fix.** None was tried.

**Test.** None.
