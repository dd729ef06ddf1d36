# A Parquet VARIANT was stored as its encoding

**Shown by** the case `parquet-variant-is-stored-raw`: `x` became JSON with three members of hexadecimal bytes.

**Found by** an independent test of files.

**Cause.** Every group that was no list or map counted as a structure.

**Fix.** A group with any other annotation is refused by name. So is a map that has one key twice, which used to keep only the last value.

**Test.** `FaithfulValuesTest.testParquetThatJsonCannotHoldIsRefused`. Without the fix, the load succeeded.

**Cost.** None.
