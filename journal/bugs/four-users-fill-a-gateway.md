# Several users together used up what all share

**Found by** the list of known faults, since the manual admitted it.

**How it showed.** Four users could no longer fill a gateway's heap, but 200 could take three times its size. Six could stop all other analysts' definitions, even of temporary tables. One could go on replacing long definitions while old versions filled the catalog.

**Cause.** Each user was assured of a 64th of the heap, with no bound on the sum. Definitions had a share but no assured part, and the catalog's limit knew nothing of users.

**Fix.** The assured part of the heap ends at three quarters. An owner with up to 32,768 characters of definitions may use half of the loaders' reserve. While the catalog is half full, only loaders change a larger owner's definitions. History and labels had shares already.

**Test.** `SessionMemoryTest.testManyModestUsersDoNotFillTheHeap`, and `testGreedyUsersLeaveRoomForAModestOnesDefinitions` and `testUserWithLongDefinitionsCannotFillACrowdedCatalog` of `CatalogSpaceTest`, failed without the fix.

**Cost.** Eleven users who work together can still leave the others too little of one gateway's heap for long statements. Those get 53200, and the gateway lives.
