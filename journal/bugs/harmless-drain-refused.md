# Three failure domains could not become two

Rank 4. No bug. From the list of known bugs.

**The claim.** A drain that would leave two of three domains [waits for good](added-disks-crowd-a-domain.md), and nothing overrides that.

**What a trial showed.** The drain waits, as it must: each file was promised to survive the loss of a domain, which no layout in two domains is made for. But an operator can give that promise up. Once the leaving servers are restarted with the `domain` of servers that stay, the drain ends and the cluster is healthy. The manual did not say so, and now does.

**Test.** `three_domains_become_two_once_the_thirds_servers_are_relabelled`. It reaches the trigger: after 130 s of the plain drain, the servers still hold groups.

**Left.** The managers do not know a group's objects, so the plain drain also waits in a cluster that has no files.
