# A login's record died with its gateway

**Found by** a review of the audit.

**How it showed.** A user logged in while the gateway could not reach the coordinators, and the gateway then stopped. The audit never showed the login.

**Cause.** The record waited in memory alone.

**Fix.** It is synced to the gateway's directory before the login is answered, and the next start sends it on. Refusing the login lost, since an operator must get in.

**Test.** `CutOffTest.testLoginAtACutOffGatewayIsRecordedThoughTheGatewayStops` failed without the fix.

**Cost.** One sync for such a login. A crash within three seconds of the delivery can count it twice.
