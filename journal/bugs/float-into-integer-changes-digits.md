# A whole float lost digits in a wider column

**Shown by** the case `float-into-integer-changes-digits`: the double 617700169958293504 became the bigint 617700169958293500.

**Found by** an independent test of files.

**Cause.** Values travel as their shortest text, which identifies a float only to a reader of the same type.

**Fix.** `ExactValues.widened` spells out a whole float of up to 64 bits for any other column of numbers.

**Test.** `FaithfulValuesTest.testWholeFloatKeepsItsDigits`. Without the fix, all four numbers ended in a zero.

**Cost.** None.
