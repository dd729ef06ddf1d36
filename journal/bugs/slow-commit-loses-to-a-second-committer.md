# A slow commit lost to a second committer

**Shown by** `OtherHistoriesTest.testSlowCommitWinsAgainstASecondCommitter`. A [turn](../one-commit.md) holds back only the epochs of the gateway that granted it.
While another also acted as the committer, a commit that took longer than that one's interval lost every race, and got 53000 after two minutes.

**Fix.** A load that has lost three races within its turns makes the claim of priority that a cutover makes. It lies in the catalog, so every committer heeds it. With one committer, only the controller and changes of users can win such races.

**What stays.** An epoch heeds a claim for 2 s. A single attempt to commit that takes longer, which does not include any search, can still lose for as long as there are two committers.
