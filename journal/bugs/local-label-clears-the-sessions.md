# A local label's commit cleared the session's label

**Found by** reading 7e613a31.

**How it showed.** A client set a label, and then committed a block with another under `SET LOCAL`. Its next load had no label, so sending that again stored it twice.

**Cause.** `Settings.clearLoadLabel` cleared the setting at every level.

**Fix.** It leaves a different label of the session in place, unless a failure had spent that.

**Test.** `LoadLabelsTest.testLocalLabelLeavesThatOfTheSessionToTheNextLoad` failed without the fix.

**Cost.** None.
