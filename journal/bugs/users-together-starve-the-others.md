# Eleven users could starve the others of heap

**Found by** a review of [an earlier fix](several-users-fill-a-gateway.md).

**How it showed.** Once they kept three quarters of a gateway's heap, another user's long statement got 53200.

**Cause.** What a user could keep in any case was sized for 2,048 users, however few the cluster had.

**Fix.** That eighth of the heap is divided among the users who can log in.

**Test.** `SessionMemoryTest.testUsersWhoWorkTogetherLeaveAnotherItsShare` failed without the fix.

**Cost.** None.
