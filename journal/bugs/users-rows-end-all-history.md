# Any user who filled the disks ended all history

**Found by.** A review of the design, at 128b8ce3.

**How it showed.** A user who could insert into any lasting table stored rows until the disks were nearly full. History then gave way, whoever it belonged to.

**Cause.** Only scratch files, temporary tables and uncommitted loads gave way before history did.

**Fix.** `HistoryReserve` refuses lasting rows with 53100 a little before the disks count as nearly full. A large load is checked once it lies on the workers, and small ones go by a look in the background. Administrators are exempt. So are small loads of loaders, and their large ones while history exceeds its reserve: a feed or a nightly reload whose own history fills the disk must not stand still until that expires.

Counting such rows as free space lost, since the disk would then fill completely and the undo itself would find no room.

**Test.** The case `users-rows-end-all-history` in `faults/cases`, which shows the bug at 128b8ce3, and `DecisionsTest` for the reserve.

**Cost.** A large load of anybody but an administrator asks each worker for its free space.

## Under a quota

A quota that the free space does not show is met without warning. With its argument `quota`, the case lost all history at f9f836b4, and now holds.

- History keeps its reserve there, a tenth of the quota, unless no write succeeds at all. An earlier try without that exception had lost: dropping a small table then freed no room.
- A gateway remembers the size of a quota that a write has met (`KnownQuotas`), and from then on stops lasting rows as on any disk. A merge or a large load mostly meets it first.

A file of ballast, which is deleted at the first refusal, would give a warning every time. It was not built, since it would take a fifth of every disk that has no quota.

**What is left.** History beyond its reserve can still give way at the first refusal, and all of it if small loads fill the quota to the last page. A quota that was raised is noticed ten minutes after the last write that met it.
