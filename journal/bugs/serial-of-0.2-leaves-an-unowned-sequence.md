# A serial column of release 0.2 without its default leaves a sequence that nobody owns (open)

**Found by** a review of the upgrades.

**How it shows.** Under 0.2, `ALTER COLUMN id DROP DEFAULT` is run on a serial column. After the upgrade, its sequence goes on from the right number, but `DROP TABLE` leaves it behind.

**Cause.** That release kept only the name and the last number of a sequence that had lost its column.

**Fix.** None. The name could be matched with a table and a column, but 0.2 kept the same record for a sequence that was `OWNED BY NONE`, and for a table that was dropped and made again. A wrong guess would drop a sequence with a table that never had it. `ALTER SEQUENCE ... OWNED BY` mends it.

**Test.** `SerialUpgradeTest.testColumnThatLostItsDefaultStillOwnsItsSequence` is expected to fail.
