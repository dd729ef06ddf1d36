# Any user who filled the disks ended all history

**Found by.** A review of the design, at 128b8ce3.

**How it showed.** A user who could insert into any lasting table stored rows until the disks were nearly full. History then gave way, whoever it belonged to.

**Cause.** Only scratch files, temporary tables and uncommitted loads gave way before history did.

**Fix.** `HistoryReserve` refuses lasting rows with 53100 a little before the disks count as nearly full. A large load is checked once it lies on the workers, and small ones go by a look in the background. Administrators are exempt. So are small loads of loaders, and their large ones while history exceeds its reserve: a feed or a nightly reload whose own history fills the disk must not stand still until that expires.

Counting such rows as free space lost, since the disk would then fill completely and the undo itself would find no room.

**Test.** The case `users-rows-end-all-history` in `faults/cases`, which shows the bug at 128b8ce3, and `DecisionsTest` for the reserve.

**Cost.** A large load of anybody but an administrator asks each worker for its free space. A quota that the free space does not show is met without warning, so lasting rows can still displace history there. Keeping the whole reserve under a quota was tried and lost: `SickWorkerTest` showed that dropping a small table then frees no room on disks that refuse every write.
