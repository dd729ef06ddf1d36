# A short join can wait over 2 s beside another user's flood (open)

**Shown by** `bench isolation abuse`, in runs 79, 80, 83 and 91 of [the check of the promises](../promise-check.md): waits of 2.2 to 8.4 s, against P41, and some late stops, against P37. All had six workers on three cores of a busy machine. bee94650 missed alike.

**Found by** an independent test of the promises.

**Cause.** For `tangles` and `doubling_texts`, the full collections that [administration.md](../../docs/administration.md) describes. The other loads that missed differ from run to run, and may be the machine's; that was not settled.

**Fix.** None was tried. No answer was wrong.

**Test.** None: it would depend on timing.
