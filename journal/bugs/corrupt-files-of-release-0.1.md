# Files that release 0.1 had set aside were never salvaged

**Shown by** a directory of release 0.1 in which all three files of a part were `.corrupt`, as after read errors that passed. After the upgrade the table gave 58000 for good.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** The upgrade rewrote only sound `.segment` files, and a salvage reads only the present version.

**Fix** The upgrade also copies corrupt and damaged files into the present version, as corrupt files with the same bad blocks. The originals stay. Like any other, a copy must agree with what the catalog knows of its part. At first none was made if its bounds were in a bad block, as those of any small damaged file are. Now the boxes of the rows in its good blocks are checked instead; without any, only its types and its number of rows are.

**Test** `UpgradeTest.filesThatTheFirstReleaseSetAsideComeBack`. A second test, in which every copy had another wrong byte in the same block, went when damaged bytes stopped voting.

**Cost** Room for those copies, until their parts have all their replicas.
