# An edge's TLS session did not resume at a node

**Cause.** Ticket keys came from the process's cluster secret, and an edge has only one that is derived from the nodes'.

**Fix.** Nodes derive that one too, and use it.

**Test.** `TestATLSSessionResumesBetweenNodesAndEdges`.

**Cost.** An edge holds the nodes' ticket keys. Only TLS 1.3 shares them, where a ticket opens no recorded traffic. During the upgrade a session does not resume between an old node and a new one.
