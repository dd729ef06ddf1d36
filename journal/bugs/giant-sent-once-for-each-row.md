# A giant was sent once for each row

**Shown by** `giant-sent-once-for-each-row`: 880 MB were exchanged for a coast of 3.2 MB. And `giant-repeated-by-a-distance-join`: a three-way join of 3 MB asked for gigabytes.

**Found by** the review of 2ac506ec.

**Cause.** `TaskRunner` cut any batch over 2 MiB, so one whose rows shared a larger giant ended at one row a message, each with the giant. A shape that a distance join had repeated counted as computed, and only stored probes were searched for once. The codec noticed repeats only among the first rows of a long vector.

**Fix.** A batch is cut only as finely as adds no more than half to its bytes. Computed probes are searched for once for each shape and distance. The codec sends any large value of a vector once. A giant still travels once in each batch that has it.

**Test.** `RepeatedGiantsTest`.

**Cost.** A message can be a few times as large as its giant. One more pass over each vector of objects that is sent, and over each batch of computed probes; not measured.

**Attacked.** Someone who did not write the fix read it, and got the same answers as release 0.1 from joins of giants with points and polygons on five workers; bytes were not counted. A second attack counted the bytes of 18 joins, sorts, windows and groupings with a coast of 2.4 MB. Fourteen were answered, with at most 153 MB exchanged; the others showed [two more ways](giant-copied-once-for-each-row.md).
