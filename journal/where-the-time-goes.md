# Where the time goes in the main job

**Questions for many machines.** One machine cannot hold more than a dozen production shares, and shows neither fan-out nor machines of unequal speed.

1. Do measured moves, routing by milliseconds and the overload rules let 96 workers carry Peak, where release 0.4 answered 76 of 200 queries a second?
2. In a typical query and in the slowest 1%, when have half, 90% and all of the tasks been answered, and what was the last one waiting for?
3. Why does a small load take 0.2 s there, and 0.06 on one machine?
4. What gives way first beyond Peak: with 600 queries offered, and with joins that nobody tuned for?
5. Which of these answers change at the full size of 400 workers?
