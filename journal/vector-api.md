# The Vector API is not used for filters

**Question.** [Packed filters](packed-filters.md) test four lanes of 16 bits in each long. Would `jdk.incubator.vector` make a worker faster?

The filter that shows most in Atlas's profile is a range of dates in such lanes. A small program ran copies of both loops of `LaneMatcher`, and this one, over 10 million values, with a worker's inlining flags:

    for (int i = 0; i < 16; i += SPECIES.length()) {
      passed |= LongVector.fromArray(SPECIES, lanes, at + i).reinterpretAsShorts()
          .sub(low).compare(VectorOperators.ULE, width).toLong() << (4 * i);
    }

These are ms of the thread, in three runs of 200 passes on a busy Xeon with 512-bit vectors. A checksum of sampled words was the same for all three loops.

| | median pass | first pass |
|---|--:|--:|
| `matchShorts`, within a register | 6.0 to 6.7 | 30 to 40 |
| `keepAll`, which the compiler vectorises, with its copy | 5.8 to 5.9 | 70 to 106 |
| the Vector API | **1.0 to 1.1** | 298 to 315 |

**Decision.** The loop is 5.5 times as fast once it is compiled, but it was not put into the engine. Postings and rollups already avoid most filtering: `matchShorts` is 4% of `unprotected`,
and by the profiles `LaneMatcher` is about 1% of the mix. That gain would cost a cold worker a quarter of a second, and every launcher, compiler and test would need an incubating module.
It is worth adding for work that mostly scans ranges which have no postings, or once the API is final.
