# The runs of 5.0.0 on many machines

Machines are borrowed only for a question that one machine of 32 cores cannot answer. Each question is written here before its run. [The runs of 4.0.0](many-machines.md) describe the machines and their network.

## Does the real storm hold among 1.5 million, on three machines of 8 cores?

One machine cannot say. [The one try](where-the-time-goes.md) gave the nodes 18 cores, and the load then ran 1.3 s late on the other 14. The target gives the servers 24.

The smallest cluster that answers it has the three servers and four generators of 8 cores. The connections are packed, as this network cannot carry one for each participant. One run has the standard mix and no fault, one loses a machine's power, and one has the wide mix around the storm.
