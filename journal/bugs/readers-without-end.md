# A read-only copy got new readers at every round of reports

**Found** in the controller's log of a run on 96 machines, on the day that copies were built. No release had them.

**How it showed.** One copy was given 20 further readers in 31 s, where twelve in all is the limit. They fetched for up to 144 s, and each built indexes and rims that it hardly used. No answer was wrong.

**Cause.** A hot group that read a copy had further readers planned for it. The controller waited for a fetch only on behalf of the copy's mirrors and of the new readers' groups, so the group of an earlier reader asked again every 2.5 s. The limit counted only the readers in the layout.

**Fix.** Keys that are being fetched get no further readers, and the limit allows for the new ones. A group asks for them only if its traces show that the copy makes it hot. A copy that needs many readers now gets them in rounds, each of which waits for the last.

**Test.** `ReadCopyKeeperTest.testCopyGetsNoFurtherReadersWhileSomeAreFetching` failed before the fix.
