# The hull of a union held what the union lacks

**Found by** an independent test of answers.

**How it showed.** `ST_Envelope(ST_Union(geom))` reached to a line of no length if it stood alone, and did not if the union was selected beside it.

**Cause.** `HullPushdown` kept the hull of all vertices, but a union drops collapsed shapes and adds rounded crossings. The envelope of a collection likewise took in a hole that lies outside its shell.

**Fix.** A union is replaced by its hull only if it is sure to be of points. A polygon with such a hole is collected as it is.

**Cost.** Any other union is now computed: 1.9 s in place of 0.06 for 120,000 squares. `ST_Extent` stays cheap.

**Test.** `ExactAggregatesTest.testEnvelopeIsThatOfTheWholeValue`. Both of its cases failed without the fix.
