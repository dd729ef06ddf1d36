# The jar lacked the notices of what it contains

**Shown by** reading; it has no case. The jar of `core` has JTS's and GeographicLib's classes and tables from PROJ and EPSG, and had none of their licences.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** The weaver copies only classes.

**Fix.** `META-INF/NOTICE` in that jar, and in the release archive. It has the texts of the three licences; EPSG's terms are summarised and linked.

**Test.** `NoticeTest`.

**Cost.** None.
