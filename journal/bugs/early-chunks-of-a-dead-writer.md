# A large commit whose gateway died left garbage in the catalog

**Shown by** a review, as `early-chunks-of-a-dead-writer` (P55): the chunks that a commit of over 12 MiB writes ahead stayed for good.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** Only their writer knew their names.

**Fix** Each batch comes with a note that lists it, and that the version's own transaction deletes. Trimming deletes a batch with its note once another writer has taken that version's number.

**Test** `CatalogSpaceTest.theEarlyChunksOfAWriterThatDiedAreSweptAndNoOthers`.

**Cost** A new kind of note, and one more listing for each trimming; not measured.
