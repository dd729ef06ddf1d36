# A giant was copied, or spilled, once for each row

**Shown by** No case. 40,000 points were joined with a coast of 2.4 MB. After a distance join, `ST_Translate` of the coast as the next join's probe failed with 53200. A window or a sort over the pairs spilled over 20 GB in the 25 s until its timeout.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** A function was evaluated once for each entry of a dictionary, but a distance join, an exchange or a sort gives flat rows that share the object. And a sort counted the giant for each row, so it spilled at once, in batches of one row.

**Fix.** `DictionaryEvaluator` finds the dictionary again when rows share a shape of over 16 KiB. Before `ExternalSort` spills, it counts shared values once, and keeps one of the copies that came with different batches. The three sorts then took 3 to 17 s, and wrote at most 410 MB.

**Test.** `RepeatedGiantsTest.asTheSourceOfAComputedProbe` and `inTheRowsOfASort`; `BufferedRowsTest`.

**Cost.** One more pass over a flat column of shapes for a function of it alone, and over the rows of a sort that may have to spill; not measured. A sort that does not fit even so still writes the giant with each small batch.

**Attacked.** Someone who did not write the fix computed with a shared line of 1,601 vertices beside NULLs of an outer join, with a random offset, and after a window. The answers were PostGIS's.
