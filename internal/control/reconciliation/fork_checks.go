package reconciliation

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"sunkv/internal/control/noticelog"
	"sunkv/internal/control/operation"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/rollback"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// checkedWaiverKey is part of the stored format. Its rollback.Waivers lists only the waiver id of the last complete scan.
const checkedWaiverKey = noticelog.LocalKeyPrefix + "checked-waiver"

var errForkNotExcluded = errors.New("the shard may have a second group")

// forkReportDelay is how long a held replica waits for responsive voters before they are reported. It exceeds a failover.
const forkReportDelay = 5 * time.Second

// forkWait holds the nodes of the forkEvidence that a replica has waited for since startTime.
type forkWait struct {
	silentQuorum []topology.Node
	laterVoters  []topology.NodeID
	startTime    mono.Time
}

// forkChecker finds the replicas that only entries whose loss was accepted have added, and that may form a second group.
// It scans all moved replicas after each waiver. A boot that has missed a waiver, or follows an incomplete scan, also holds them back.
type forkChecker struct {
	service *Service
	// waiverID is the waiver that started the last scan, and uncheckedIDs the rest of that scan.
	waiverID     uint64
	uncheckedIDs []shard.ID
	// isBusy is set while a page is being checked, or waiverID stored.
	isBusy             bool
	hasInterruptedScan bool
	waits              map[shard.ID]forkWait
	// purgedIDs holds the purged replicas, until the scan has seen their deletion. A crash before that would load them again.
	purgedIDs map[shard.ID]bool
}

// loadCheckedWaiver counts the waivers of a store without checkedWaiverKey as checked.
func (c *forkChecker) loadCheckedWaiver() error {
	config, checked := c.service.config, &rollback.Waivers{}
	c.waiverID = config.Detector.LastWaiverID()
	if err := storage.LoadMessage(config.Engine, checkedWaiverKey, checked); err != nil {
		return err
	}
	if len(checked.List) == 0 {
		return c.storeCheckedWaiver(c.waiverID)
	}
	c.hasInterruptedScan, c.waiverID = checked.List[0].Id != c.waiverID, checked.List[0].Id
	return nil
}

func (c *forkChecker) storeCheckedWaiver(id uint64) error {
	batch := c.service.config.Engine.NewBatch()
	batch.Put([]byte(checkedWaiverKey), peer.Marshal(&rollback.Waivers{List: []*rollback.Waiver{{Id: id}}}))
	return batch.Commit(true)
}

// isMovedReplica reports whether an entry has added this node to config.
func (c *forkChecker) isMovedReplica(config *shard.Config) bool {
	return config.FindNode(c.service.config.Topology.Self().ID).GetReplicaId() > shard.VoterCount
}

// holdsReplica reports whether the loaded replica with config must wait for checkHeldReplica.
func (c *forkChecker) holdsReplica(config *shard.Config) bool {
	return (c.hasInterruptedScan || c.service.config.Detector.HasMissedWaivers()) && c.isMovedReplica(config) && !c.service.forkChecks.ensureCheck(config)
}

func (c *forkChecker) checkHeldReplica(config *shard.Config, done func(error)) {
	id, host := config.ShardID(), c.service.config.Host
	c.service.collectForkEvidence(id, func(evidence forkEvidence) {
		startTime := cmp.Or(c.waits[id].startTime, c.service.config.Loop.Now())
		delete(c.waits, id)
		switch {
		case evidence.hasRemovedReplica():
			c.purgedIDs[id] = true
			host.Purge(id)
		case evidence.laterReplica != nil:
			c.purgeForkedReplica(id, evidence.laterReplica.ConfigTermEpoch)
		case evidence.isListedByLeaseHolder:
		case len(evidence.laterVoters) > 0 || len(evidence.silentQuorum) > 0:
			c.waits[id] = forkWait{silentQuorum: evidence.silentQuorum, laterVoters: evidence.laterVoters, startTime: startTime}
			for _, node := range evidence.silentQuorum {
				// AcceptLoss applies only to a node with which the Detector has a contact.
				c.service.config.Detector.RequestWaivers(node.ID)
			}
			done(errForkNotExcluded)
			return
		}
		done(nil)
	})
}

// purgeForkedReplica keeps the node id, since a new one would also take this node's votes from its other shards.
func (c *forkChecker) purgeForkedReplica(id shard.ID, termEpoch uint32) {
	c.purgedIDs[id] = true
	c.service.config.Host.PurgeOrphan(id, termEpoch)
}

func (c *forkChecker) listAwaitedNames() []string {
	config, names := c.service.config, make(map[topology.NodeID]string)
	for _, wait := range c.waits {
		for _, node := range wait.silentQuorum {
			if config.Detector.IsSilenceEstablished(node.ID) {
				names[node.ID] = node.Name
			}
		}
		reportsAll := config.Loop.Now().Sub(wait.startTime) >= forkReportDelay && !slices.ContainsFunc(wait.laterVoters, config.Detector.IsSilenceEstablished)
		for _, id := range wait.laterVoters {
			if node, _ := config.Topology.Node(id); reportsAll || config.Detector.IsSilenceEstablished(id) {
				names[id] = cmp.Or(node.Name, fmt.Sprintf("%x", id))
			}
		}
	}
	return slices.Sorted(maps.Values(names))
}

// continueScan checks pages of uncheckedIDs until one yields no result.
func (c *forkChecker) continueScan() {
	config := c.service.config
	lastWaiverID := config.Detector.LastWaiverID()
	if c.isBusy || lastWaiverID == c.waiverID && len(c.uncheckedIDs) == 0 {
		return
	}
	c.isBusy = true
	if lastWaiverID == c.waiverID {
		c.checkPage()
		return
	}
	c.waiverID, c.uncheckedIDs = lastWaiverID, nil
	config.Host.ScanReplicas(func(held *shard.Config) bool {
		if c.isMovedReplica(held) {
			c.uncheckedIDs = append(c.uncheckedIDs, held.ShardID())
		}
		return true
	}, c.checkPage)
}

func (c *forkChecker) checkPage() {
	config := c.service.config
	previousCount := len(c.uncheckedIDs)
	page := c.uncheckedIDs[:min(previousCount, maxReconciliationCount)]
	c.uncheckedIDs = c.uncheckedIDs[len(page):]
	operation.RunConcurrently(len(page), func(index int, done func(error)) { c.checkRunningReplica(page[index], done) }, func(error) {
		if waiverID := c.waiverID; len(c.uncheckedIDs) == 0 {
			config.Loop.Submit(eventloop.QueueBulk, func() error { return c.storeCheckedWaiver(waiverID) }, func() { c.isBusy = false })
		} else if c.isBusy = false; len(c.uncheckedIDs) < previousCount {
			operation.RunAfter(c.service.config.Loop, operation.RetryDelay, c.continueScan)
		}
	})
}

// checkRunningReplica adds id to uncheckedIDs again, unless no other group of the shard can exist.
func (c *forkChecker) checkRunningReplica(id shard.ID, done func(error)) {
	c.service.collectForkEvidence(id, func(evidence forkEvidence) {
		later := evidence.laterReplica
		if evidence.hasRemovedReplica() {
			c.service.config.Host.QueryMembership(id, later.Node.ID, later.ReplicaId)
		} else if later != nil {
			c.purgeForkedReplica(id, later.ConfigTermEpoch)
		}
		if replica, _ := c.service.config.Host.Inspect(id); !replica.IsFenced {
			delete(c.purgedIDs, id)
		}
		if later != nil || c.purgedIDs[id] || evidence.mayHaveOtherQuorum || len(evidence.silentQuorum) > 0 {
			c.uncheckedIDs = append(c.uncheckedIDs, id)
		}
		done(nil)
	})
}
