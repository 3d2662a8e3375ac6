# Fewer packets

**Under trial.**

**The problem.** At full scale [a server's network costs more than Shoal does](where-the-time-goes.md#after-the-first-redesigns-fe86f939), and by the packet.

## The question for separate machines

Which connections carry a checkpoint's packets, and what does the close gain from each way of gathering them? One machine cannot tell. Its packets cost a tenth as much, and it has the cores for 7 peers of a server, not for 31.
Packets between servers grow with the number of peers, so a smaller cluster would hide them too. This takes the full scale.
