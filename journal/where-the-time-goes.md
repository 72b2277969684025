# Where the time goes

## The question for separate machines

On one machine the 300 sites' proofs take all 32 cores, so that run cannot tell what holds a round when the nodes have cores and links of their own.
With three nodes of 8 cores, under teams and with a tenth of the sites dropping out: which phase takes the time, what do the nodes do meanwhile, and who is last?
Three nodes, a runner and sixteen hosts of 8 cores are the smallest fleet that can be compared with the runs of release 0.5.0. A host needs 400 MB for each site.
