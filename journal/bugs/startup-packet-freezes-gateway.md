# Startup options were parsed by a pattern that backtracked

**Shown by** `startup-packet-freezes-gateway`: 200 packets of hyphens from a stranger held up a gateway for 20 s. And `last-startup-option-must-win`: of a setting given twice the first counted, and `-e` was ignored.

**Found by** the review of 2ac506ec.

**Cause.** `StartupMessage` searched `options` with a regular expression, which is quadratic, and skipped whatever did not match.

**Fix.** `StartupOptions` splits the words in one pass. The last of a name counts, a parameter of its own overrides it, and any other switch is refused. The other patterns that a stranger reaches (SCRAM, the console's token and paths) were read, and are linear.

**Test.** `StartupMessageTest`.

**Cost.** A login with a switch such as `-e`, which did nothing, now fails with 0A000.

**Attacked.** Someone who did not write the fix read the scanner and logged in with nine ordinary and malformed options: the ordinary ones worked, and the others were refused.
Another found that lowering a name's case was [quadratic too](quadratic-calls-of-the-jdk.md), which is mended.
