# Two more calls of the JDK took quadratic time

**Shown by** an [attack](../second-attack.md). A stranger's startup packet with a name of 4,900 sigmas cost 0.9 s, and 40 such connections made another user's join wait 4.9 s: [the same freeze](startup-packet-freezes-gateway.md) as by hyphens.
And 65,536 names after `public.` with one hash code kept a core for over 25 s after a timeout of 1 s, for a user without a role.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** `String.toLowerCase` searches the whole word for each sigma. `Set.copyOf` probes linearly. No checkpoint reaches either.

**Fix.** What a stranger sends is lowered as ASCII. Woven code and the settings change a text of over 512 characters letter by letter. Sets of a statement's names are Guava's, which resist collisions.

**Test.** `StartupMessageTest.norDoesAnyLetter`; `HostileSqlTest.aLongTextChangesItsCaseInLinearTime` and `namesWhoseHashCodesCollideCostNoMoreThanOthers`.

**Cost.** None. `to_regclass` now lowers only ASCII letters, as the parser does.

**Attacked.** Someone who did not write the fix compared `upper`, `lower` and `ILIKE` of short and long texts with ß, Σ and İ: they agree.
