package catalog

import (
	"cmp"
	"maps"
	"slices"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// maxSuspectCount bounds the shards without a voter that one audit remembers.
const maxSuspectCount = 1024

// auditResult is the result of one audit of a record shard.
type auditResult struct {
	// silentNodes holds the suspect members as of the start of the audit.
	silentNodes []topology.Node
	// holders are the nodes on which the audit may have found a voter, or that may have got one since. The result
	// stays valid until one of them fails.
	holders map[topology.NodeID]bool
	// suspects names the shards without a voter. missing names those that the previous audit suspected too, which
	// leaves out a shard that is being created or dropped.
	suspects, missing []string
	// isIncomplete reports that a node which may have a voter did not answer.
	isIncomplete bool
}

// auditor finds the shards whose voters are all lost or silent, so that no replica can report them.
type auditor struct {
	catalog *Catalog
	host    shard.Host
	find    *peer.Method
	timer   eventloop.Timer
	// position is the index of the record shard in SystemShards, and startKey the next page of its audit.
	position int
	startKey string
	// current is nil between two audits.
	current *auditResult
	// suspectSince holds when each suspect member was first seen so.
	suspectSince map[topology.NodeID]mono.Time
}

// StartAudits makes the leader of each record shard look for the voters of its records whenever a node with its
// slots fails, once nodes of three regions are lost or silent.
func (c *Catalog) StartAudits(network peer.Network, host shard.Host) {
	a := &auditor{catalog: c, host: host}
	c.auditor, c.auditResults = a, make(map[int]*auditResult)
	a.find = peer.NewMethod(c.store.Loop, network, kindFind, serveReplicaQueries(func(config *shard.Config) bool {
		status, _ := host.Status(config.ShardID())
		return status.Config.FindNode(c.cluster.Self().ID).IsVoter()
	}))
	a.timer = c.store.Loop.NewTimer(a.continueAudit)
	a.timer.Reset(eventloop.AlignDelay(c.store.Loop, sweepInterval))
}

// CountMissingShards returns a lower bound of the shards without a voter among the records that this node leads, and the name of one.
func (c *Catalog) CountMissingShards() (count int, name string) {
	shards := c.sumAudits(false)
	return shards.Count, shards.Name
}

// ListMissingShards returns the names of the shards that CountMissingShards and DescribeUnreachableShards count.
func (c *Catalog) ListMissingShards() (names [][]byte) {
	for _, position := range slices.Sorted(maps.Keys(c.auditResults)) {
		for _, name := range c.auditResults[position].missing {
			names = append(names, []byte(name))
		}
	}
	return names
}

// PollPendingAudit reports whether an audit may still add to ListMissingShards without a further failure. It starts the first such audit.
func (c *Catalog) PollPendingAudit() (isPending bool) {
	isSilent := func(id topology.NodeID) bool { return c.cluster.Health(id) == topology.Suspect }
	regions := make(map[string]bool)
	for _, node := range slices.Concat(c.cluster.ListLostNodes(), c.cluster.Nodes()) {
		if c.cluster.Health(node.ID).IsSilent() {
			regions[node.Region] = true
		}
	}
	for position, config := range c.cluster.SystemShards() {
		switch result := c.auditResults[position]; {
		case len(regions) < shard.VoterCount || position == 0 || !isLeader(c.auditor.host, config):
		case c.isOutdated(result, isSilent):
			if isPending = true; c.auditor.current == nil && c.auditor.position == 0 {
				c.auditor.timer.Reset(0)
			}
		case result.isIncomplete || len(result.missing) < len(result.suspects):
			isPending = true
		}
	}
	return isPending
}

// DescribeUnreachableShards is CountMissingShards for the shards that may still have a voter on a silent node.
func (c *Catalog) DescribeUnreachableShards() adminapi.AffectedShards { return c.sumAudits(true) }

func (c *Catalog) sumAudits(hadSilentNodes bool) (shards adminapi.AffectedShards) {
	for _, found := range c.auditResults {
		if len(found.missing) > 0 && hadSilentNodes == (len(found.silentNodes) > 0) {
			shards.Count, shards.Name = shards.Count+len(found.missing), max(shards.Name, found.missing[0])
		}
	}
	return shards
}

// ListAuditedShards returns the positions in Cluster.SystemShards of the record shards in which this node has found a voter
// for each record, on a node that is neither lost now nor in silentNodes. It starts the audits that are missing for that.
func (c *Catalog) ListAuditedShards(silentNodes []uint64) (positions []uint32) {
	isSilent := func(id topology.NodeID) bool { return slices.Contains(silentNodes, uint64(id)) }
	for position, config := range c.cluster.SystemShards() {
		switch result := c.auditResults[position]; {
		case position == 0 || !isLeader(c.auditor.host, config):
		case c.isOutdated(result, isSilent):
			if c.auditor.current == nil {
				c.auditor.timer.Reset(0)
			}
		case !result.isIncomplete && len(result.suspects) == 0:
			positions = append(positions, uint32(position))
		}
	}
	return positions
}

// isOutdated reports whether result is nil, or may have counted a voter on a node that is lost or silent now.
func (c *Catalog) isOutdated(result *auditResult, isSilent func(topology.NodeID) bool) bool {
	if result == nil {
		return true
	}
	for id := range result.holders {
		if c.cluster.Health(id) == topology.Lost || isSilent(id) {
			return true
		}
	}
	return false
}

func (a *auditor) continueAudit() {
	c := a.catalog
	if a.current == nil && !a.beginNextAudit() {
		a.position = 0
		a.timer.Reset(eventloop.AlignDelay(c.store.Loop, sweepInterval))
		return
	}
	request := &Request{Key: []byte(a.startKey), Limit: sweepPageSize}
	c.store.submit(string(c.cluster.SystemShards()[a.position].Name), request, c.store.Loop.Now().Add(sweepTimeout), func(page *Result, err error) {
		a.auditPage(page.Records, func() {
			if a.startKey = string(page.NextKey); a.startKey == "" {
				a.current.isIncomplete = a.current.isIncomplete || err != nil
				c.auditResults[a.position], a.current = a.current, nil
			}
			a.timer.Reset(pageInterval)
		})
	})
}

// pollSilentNodes returns the members that were also suspect one interval ago, so that short pauses start no audit.
func (a *auditor) pollSilentNodes() (nodes []topology.Node) {
	clusterView, now, previous := a.catalog.cluster, a.catalog.store.Loop.Now(), a.suspectSince
	a.suspectSince = make(map[topology.NodeID]mono.Time)
	for _, node := range clusterView.Nodes() {
		if clusterView.Health(node.ID) != topology.Suspect {
			continue
		}
		if a.suspectSince[node.ID] = cmp.Or(previous[node.ID], now); now.Sub(a.suspectSince[node.ID]) > sweepInterval/2 {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// beginNextAudit advances to the next record shard that needs an audit, and reports whether there is one.
func (a *auditor) beginNextAudit() bool {
	c := a.catalog
	systemShards, lostNodes, regions := c.cluster.SystemShards(), c.cluster.ListLostNodes(), make(map[string]bool)
	silentNodes := a.pollSilentNodes()
	for _, node := range slices.Concat(lostNodes, silentNodes) {
		regions[node.Region] = true
	}
	isSilent := func(id topology.NodeID) bool {
		return slices.ContainsFunc(silentNodes, func(node topology.Node) bool { return node.ID == id })
	}
	addHolders := func(result *auditResult) {
		for _, id := range c.ListRecordHolders(a.position) {
			if c.cluster.Health(id) != topology.Lost && !isSilent(id) {
				result.holders[id] = true
			}
		}
	}
	for a.position++; a.position < len(systemShards); a.position++ {
		switch previous := c.auditResults[a.position]; {
		case len(regions) < shard.VoterCount || !isLeader(a.host, systemShards[a.position]):
			delete(c.auditResults, a.position)
		case c.isOutdated(previous, isSilent) || previous.isIncomplete || len(previous.suspects) > 0:
			a.current = &auditResult{silentNodes: silentNodes, holders: make(map[topology.NodeID]bool)}
			addHolders(a.current)
			return true
		default:
			addHolders(previous)
		}
	}
	return false
}

// auditPage asks the owners of each record's slot, and all working nodes about the records that those do not know.
func (a *auditor) auditPage(records []*Record, done func()) {
	clusterView := a.catalog.cluster
	var owners replicaQueries
	names := make([]string, len(records))
	for position, record := range records {
		if config, _ := decodeConfig(record, nil); config != nil {
			names[position] = string(config.Name)
			for _, region := range clusterView.Regions() {
				if owner := clusterView.SlotOwner(region, topology.ComputeSlot(names[position])); clusterView.Health(owner) == topology.Live {
					owners.addQuery(owner, position)
					a.current.holders[owner] = true
				}
			}
		}
	}
	owners.run(a.find, records, func(voterCounts []int, _ bool) {
		var allNodes replicaQueries
		for position, count := range voterCounts {
			if count > 0 || names[position] == "" || len(a.current.suspects) >= maxSuspectCount {
				names[position] = ""
				continue
			}
			for _, node := range clusterView.Nodes() {
				if clusterView.Health(node.ID) != topology.Lost && !slices.Contains(a.current.silentNodes, node) {
					allNodes.addQuery(node.ID, position)
					a.current.holders[node.ID] = true
				}
			}
		}
		allNodes.run(a.find, records, func(voterCounts []int, isComplete bool) {
			a.recordSuspects(names, voterCounts, isComplete)
			done()
		})
	})
}

// recordSuspects handles the answers of all nodes about the names that are not empty.
func (a *auditor) recordSuspects(names []string, voterCounts []int, isComplete bool) {
	current, previous := a.current, a.catalog.auditResults[a.position]
	current.isIncomplete = current.isIncomplete || !isComplete
	for position, name := range names {
		if name == "" || voterCounts[position] > 0 || !isComplete {
			continue
		}
		if current.suspects = append(current.suspects, name); previous != nil && slices.Contains(previous.suspects, name) {
			current.missing = append(current.missing, name)
		}
	}
}
