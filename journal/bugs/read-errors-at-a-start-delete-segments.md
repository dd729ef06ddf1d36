# Read errors during a start made a worker delete its merged segments

**Mended.** An independent test of storage found it at 7e613a31. The workers started while reads failed with EIO, though no byte was damaged. Each deleted all its merged segments, and kept nothing in `abandoned/`.

**Cause.** A manifest that could not be read counted as damaged, and a merged segment that no manifest listed counted as the leftover of a crash. Unlisted segments were linked into `abandoned/` first, but only those that could be opened. The manifest was never read again.

**Fix.** `UnlistedSegments` deletes a merged segment only if its table's manifest was read and does not list it. An unread manifest goes to `abandoned/unlisted` with synced links to every unlisted file, opened or not.
The worker tries it again, at least every 16 seconds, and then takes its layers and files back. The merged segments of a table whose manifest is gone are kept in `abandoned/without-manifest`.

| option | why it lost |
|---|---|
| Stop the start. | Two bad sectors would keep a worker down for good, with all its other tables, where its peers can repair it unasked. |
| Leave the files where they are. | A bulk load's segments keep their parts' ids. The controller takes a part for garbage that no log lists and no layer uses. |

**Test.** `UnlistedSegmentsTest` starts a store twice while all reads fail, or only those of the manifest, lets a load's part be collected, and heals the disk. Without the fix no row came back. Nor was anything kept without a manifest.

**Cost.** A crash between a table's first merge and its first manifest leaves that merge in `abandoned/`, until an operator deletes it.
