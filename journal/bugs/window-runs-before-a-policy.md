# A window ran before a policy

**Found by** an independent test of rights at 128b8ce3.

**How it showed.** Under `USING (species NOT LIKE 'eagle%')`, a window with a negative distance failed exactly if a hidden nest lay in it. 48 queries found the nest to four decimals.

**Cause.** Only the terms of a policy that cannot fail were its guard. The others counted as the reader's, and the mend of [an earlier leak](errors-told-the-boxes-of-hidden-rows.md) moved them behind the window.

**Fix.** Every term of a policy or a hiding view is a `Guard`, and no guard leaves its scan; see [one barrier](../one-barrier.md).

**Test.** The families `windows` and `joins` of `TwinDatabasesTest` found it without the fix.

**Cost.** None. A policy's own terms no longer run twice.
