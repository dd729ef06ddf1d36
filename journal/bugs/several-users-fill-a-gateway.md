# Four users together filled a gateway

**Shown by** an attack on a gateway of 512 MiB, as `several-users-fill-a-gateway`: four users prepared statements of 100 kB until they were refused. A fifth could then not prepare one.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** Each user might keep a quarter of the heap, and nothing bounded the sum.

**Fix** Beyond five eighths for all, a user may keep a sixty-fourth of the heap. Some twenty more accounts could still fill it, and then the heap's guard refuses as before.

**Test** `SessionMemoryTest.greedyUsersTogetherLeaveRoomForAModestOne`.

**Cost** Beside two users at their limit, a third has an eighth of the heap. Speed: not measured.
