# Silent sockets block the console

**Found by** the list of known faults, since the manual admitted it.

**How it shows.** While strangers hold 10,000 silent sockets, the console closes every new one unread. SQL is not affected.

**Cause.** The JDK's HTTP server tells its user of a socket only when that has sent a byte, so the eviction that guards the other ports never sees these.

**Still open.** No fix was tried. It needs another HTTP server, or a relay before this one, which would hide the clients' addresses from the limits on guessing passwords. The case in `faults/cases` shows it. CI does not run it, since the sockets must be opened within the 20 s that each may stay.
