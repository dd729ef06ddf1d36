# The jar lacked the notices of what it contains

**Shown by** reading; it has no case. The jar of `core` has JTS's and GeographicLib's classes and tables from PROJ and EPSG, and had none of their licences.

**Cause.** The weaver copies only classes.

**Fix.** `META-INF/NOTICE` in that jar, and in the release archive. It has the texts of the three licences; EPSG's terms are summarised and linked.

**Test.** `NoticeTest`.

**Cost.** None.
