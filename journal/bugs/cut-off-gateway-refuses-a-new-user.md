# A gateway that was cut off refused a new user's password

**Shown by** run 95 of [the check of the promises](../promise-check.md), once. While gateway-2 was isolated, a user who had just been made got 28P01 there. P33 asks for 58000.
In the same run, while a coordinator was stopped, one query got 28000, which says that its user was dropped, locked out or given a new password, where the check had not foreseen that code.

**Found by** that check, in its last run.

**Cause.** A gateway that cannot reach the catalog checks a login by its last copy of the users, and called every failure a wrong password. The 28000 was not explained.

**Fix.** A login that fails against a copy which could not be brought up to date gets 58000, whatever its name, so that the answer still does not show which users exist (`LoginClaim`). It counts towards the throttle as before.

**Test.** `CutOffTest`.
