# The runs of 6.0.0 on many machines

Machines are borrowed only for a question that one machine of 32 cores cannot answer. Each question is written here before its run.

## Where does the harder storm's time go among 1.5 million, and was 5.0.0 a regression there?

One machine cannot say, as the load needs more cores than the servers leave it. The smallest cluster that answers it has the three servers of 8 cores, and five machines for the load and the edges: one more than [before](many-machines-5.md), as a flapping host costs the simulator more.
Three builds play one seed on the same machines: `ab956fd8`, where the work on speed starts, release 5.0.0, and `1a2110f4`, which once did better than that release.
