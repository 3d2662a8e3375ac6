# 10,000 new seeds, at b33fa286

**A record, and no decision.** It is of an earlier release.

All 10,008 passed in one run of a release build: 834 of each of the twelve families, from its 40,000th.

```sh
for family in 0 1000000 2000000 3000000 4000000 4500000 5000000 6000000 6500000 6900000 7000000 10000000; do
    shoal-sim $((family + 40000)) 834
done
```

Two earlier runs were stopped, as the code had changed. At 816c2366, 5,003 passed and seed 7020309 failed, by [a fault of the judge](bugs/judge-blames-a-told-lock.md). At d45cd633, 834 passed.
