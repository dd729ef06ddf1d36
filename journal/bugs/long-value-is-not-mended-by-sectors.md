# A long value that every replica had damaged was not salvaged

**Shown by** `long-value-is-not-mended-by-sectors`: three equal files with one bad sector each, all different, but all in one polygon of 4,000 points. The table stayed at 58000. Found by an independent test of [the checksums of sectors](two-bad-copies-cannot-vote.md).

**Cause.** A salvage took a value only from a file in which all its sectors were sound, and its votes were by whole values too.

**Fix.** Equal files put a bad block together from their sound sectors. For the others, `SoundBytes` is a value with gaps, which its copies fill for each other. A giant's fragments differ between files, so `FragmentPatchwork` does that for each fragment, and reads on past a lost header where other files say which fragment comes next.
Where no checksum vouches for a byte, three copies vote byte by byte, on a block of equal files or on a value. Such a guess still counts only if it has the original's checksums.

**Test.** `LongValueSalvageTest`: `aLongValueIsMadeOfTheSoundSectorsOfTwoCopies`, `andOfUnequalOnes` and `theBytesOfALongValueVote`, which all failed before; `evenIfOneHasLostWhereItBegins`; `whateverLongValuesLoseWhatComesBackIsRight`.

**Cost.** None outside a salvage; not measured there.

**Limits.** Between unequal files, when all three replicas of one value are damaged: a file that has lost where the value begins gives none of its sectors, a fragment's header of 18 bytes must be whole in one file, and fragments get no vote by bytes.

**Attacked** by an independent test, at 49aeada9. Giants, long shapes and long texts with bad sectors and flipped bits in every replica all came back whole (equal files, also with one gone; unequal files with 3 and 12 faults each), and with 70 faults a file the tables still gave 58000 after two minutes, but never a wrong answer.
