# Followers went straight back to the crawling leader that they had left

**Found by** `EmbeddedZooKeeperTest.testLeaderThatKeepsStoppingIsLeft`, which stops the leader for 450 ms of each 500. At 3905ae1f it failed in 7 of 16 runs, on cores of its own as well as on crowded ones.

**Wrong guess.** The first failures came on a loaded machine, and were put down to stretched ticks (357b0e37). The logs show that every follower left on time.

**Cause.** A follower that leaves asks the others who leads. If the other follower is still there, even by a millisecond, the answer is the same leader, and the follower is back in 10 to 20 ms.
The leader counts its followers only while it runs, and so never missed them. After three such rounds neither had a departure left, and the leader kept its role for 20 s more.

**Fix.** A follower refuses the term that it has left for 3 s, and looks for another leader every 100 ms meanwhile. A term is known by its vote, so the same server may be followed at once if it wins a new election.
The departures of two followers now only have to fall within 3 s of each other. The price is that a follower which leaves alone serves no client for those 3 s, and logs each refusal.

Two other ways were dropped on paper. A plain sleep before the election would delay every change of a frozen leader. More departures would only repeat the same race.

**Test.** The test is unchanged. With the fix it passed 32 runs of 32. A copy that counts the pauses failed 20 of 40 runs without the fix, and with it needed 2 to 4 pauses in each of 20 runs, where 40 are allowed. `outages/stalls` was not run with it.

**Left.** In one of 32 runs of `testDeposedLeaderLetsAnotherWin`, a server won an election with the vote of one that then went after the old leader. It led nobody for the 20 s that a peer has to catch up, while the other two formed a quorum.
No follower had left by its own watch in that test, so the fix played no part. Such a server could give up as soon as it hears of another leader.
That was left alone. The other two serve meanwhile, and a shorter wait for the first follower could make every election on starved machines fail.
