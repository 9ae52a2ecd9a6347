# A new regional address reorders the commands of cluster clients

Status: open

**Found by** the developers (models), from the libraries' code.

**Symptom.** After `sunkv settings --regional-address` has changed an address, a cluster client of ioredis or node-redis can run a command before an earlier one that it has not awaited.

**Cause.** The address is the only node of their slot map. At its next refresh, the library sends later commands on a new connection, while earlier ones are in flight on the old one. They do the same when a slot of Valkey moves.

**Why no fix exists.** The two connections carry nothing that identifies their client, and can end at different nodes, so no node can order them.
Nor can a node keep the old map for running clients: ioredis fetches each map on a new connection, which equals that of a client that has just started and needs the new address.
Changing what the name resolves to changes no map, and is the documented procedure.

**Test.** The expected failure `TestSlotMapOfASharedConnectionSurvivesANewRegionalAddress` shows the change of the map. No test shows the reordering.
