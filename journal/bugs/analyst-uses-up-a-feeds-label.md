# Another user's label was reported as stored

**Found by** an independent test of rights.

**How it showed.** An analyst committed a row of her own table under `producer:collar-7:2`. The feed's first sending of that number got 23G01, which means that the load is stored, and dropped its rows.

**Cause.** Labels and producers were compared by name and number alone, although each record has its user.

**Fix.** A label belongs to the login that committed it, and a producer to the login of its last load. Anybody else gets 42710, also for the producer's next number, so nobody can take a feed over.
`system.producers` shows the user, and a backup keeps it. A record without a user, as release 0.1 wrote them, still gives everybody 23G01, since a retry must not be stored twice.

Giving each user a namespace of labels lost: a job whose login is exchanged between two attempts would store its load twice, without a word.

**Test.** `LabelOwnersTest`, for a statement, both kinds of commit, and a backup. Without the fix the other user got 23G01, or took the producer's next number.

**Cost.** A feed that moves to another user needs a new producer's name, or `system.forget_producer`.
