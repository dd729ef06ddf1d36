# Labels of earlier releases said "stored" of loads that were not

**Found by** reading the fixes of labels, and by an independent test of upgrades.

**How it showed.** A label of release 0.1, and a producer from a backup of 0.3.0, gave 23G01 to every user. A label of 0.1 or 0.2 such as `producer:a:4` came back from its backup as a producer, so `producer:a:3` got 23G01 though it never loaded. From a later backup it did not come back at all.

**Cause.** Those records have no user, which matched anybody. Labels were told from producers only by their form.

**Fix.** A restored producer gets the user of its last load, if the backup lists that. Otherwise 23G01 goes only to users who were loaders when the label was recorded, and all others get 42710.
A backup marks the labels that only look like a producer's, and they are restored as labels. Numbers that count up from 1 also become a producer, so that such a feed can go on.

**Left.** Two loaders of release 0.1 cannot be told apart, since nothing recorded which one it was. Giving both 42710 lost, because an upgrade itself causes retries.

**Test.** `EarlierLabelsTest`, whose three tests got 23G01 without the fix.

**Cost.** A user who loads only by grants gets 42710 for a retry under such a producer, and can go on with the next number.
