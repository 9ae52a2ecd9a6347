# A repeated init formed a second cluster
Status: partly fixed

**Found by** an independent check of the operator's procedures (a model).

**Symptom.** In a cluster of six, the three nodes at the join addresses started on empty directories, and `/readyz` advised `sunkv init`. That formed a second, healthy cluster
behind the same addresses, which returned nil for all acknowledged keys.

**Cause.** `init` took the silence of the nodes that join addresses lead to for proof that no cluster exists. The running members dialed those nodes all the time, but the handshake discarded that evidence.

**Fix.** A node without a cluster remembers, until it restarts, a member that has dialed it. It reports that member in its promise, in its requests to join, and in `/readyz`.
`init` then fails and names the member. Three gaps needed closing too:

- An `init` right after the start could precede the first dial. It now waits until each node at a join address has listened for 1 s.
- A rejected dial was repeated only after 2 s. A node without a cluster is dialed every 200 ms.
- Nobody dialed a member that was declared lost. Its witnesses now do.

**Rejected.** Joining the dialer's cluster automatically would let a forgotten cluster capture the nodes of a new one on reused addresses.

**Limit.** If no member runs or can reach the empty nodes, they are in the state of a new cluster, and `init` forms one.

**Test.** `TestInitFormsNoSecondCluster`.

**Cost.** The first `init` takes up to 1 s longer. Each lost member gets four connection attempts a second from each witness (reasoned).

**Review** by an independent check (a model), from the code. The limit is real while a node's only memory of its cluster is its data directory. Only a cluster id in each node's configuration could tell the two states apart, and an operator would have to add it after `init`.
`TestInitFormsNoSecondClusterWhileNoMemberRuns` shows the limit as an expected failure.
That id was not built, because it would be an option that protects only those who set it. Each place that sunkv could fill by itself fails in the same case. A replaced machine has neither the old shared memory
nor any other file, and on a reused machine such a record would refuse the `init` of a cluster that really is new.
