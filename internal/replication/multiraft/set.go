package multiraft

import (
	"reflect"
	"slices"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/bandwidth"
	"sunkv/internal/replication/leasecache"
	"sunkv/internal/replication/logwriter"
	"sunkv/internal/replication/peerlink"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// Set is the shard.Host of the node loop. It has one Host per partition, and calls it synchronously.
type Set struct {
	Hosts []*Host
	loop  eventloop.Loop
	// isPartitioned is false if the only Host runs on the node loop.
	isPartitioned bool
}

// NewSet starts a Host for each of partitions and ports, or one on the node loop if there is none.
func NewSet(config Config, partitions []eventloop.Partition, ports []*flow.BacklogMeter) (*Set, error) {
	s, network := &Set{loop: config.Loop, isPartitioned: len(partitions) > 0}, config.Network
	if config.NodeLoop = config.Loop; s.isPartitioned {
		config.log = &logwriter.SharedLog[*group]{}
	} else {
		partitions, ports = []eventloop.Partition{eventloop.SolePartition{Loop: config.Loop}}, []*flow.BacklogMeter{network}
	}
	for index, partition := range partitions {
		config.Partition, config.Network, config.index, config.count = partition, ports[index], index, len(partitions)
		if s.isPartitioned {
			config.Loop, config.DiskSpace = partition, &diskspace.Ledger{}
		}
		h, err := New(config)
		if err != nil {
			return nil, err
		}
		s.Hosts = append(s.Hosts, h)
	}
	config.Gate.OnRelease(func() { s.callAll((*Host).startReleasedGroups) })
	config.Gate.Hold(shard.HoldLearnerLogs, func(request shard.GateRequest) bool {
		h := s.find(request.ID)
		return !h.requestLearnerLogs(h.groups[request.ID])
	})
	if s.isPartitioned {
		var sets []*peerlink.Set
		s.callAll(func(h *Host) { sets = append(sets, h.Links) })
		peerlink.SplitBatches(network.Network.(peer.PartitionedNetwork), sets)
	}
	return s, nil
}

func (h *Host) useGate() *shard.Gate    { h.config.Partition.EnterNode(); return h.config.Gate }
func (h *Host) useCopier() shard.Copier { h.config.Partition.EnterNode(); return h.config.Copier }
func (h *Host) useDetector() shard.RollbackDetector {
	h.config.Partition.EnterNode()
	return h.config.Detector
}

func (s *Set) find(id shard.ID) *Host { return s.Hosts[id.FindPartition(len(s.Hosts))] }
func (s *Set) findName(name string) *Host {
	return s.Hosts[shard.FindNamePartition(name, len(s.Hosts))]
}

func (s *Set) callAll(call func(*Host)) {
	for _, h := range s.Hosts {
		call(h)
	}
}

func sumAll[T int | uint64](s *Set, get func(*Host) T) (sum T) {
	s.callAll(func(h *Host) { sum += get(h) })
	return sum
}

func (s *Set) listAll(list func(*Host) []shard.ID) (ids []shard.ID) {
	s.callAll(func(h *Host) { ids = append(ids, list(h)...) })
	slices.Sort(ids)
	return ids
}

// sumFields adds the integer fields of the results of get.
func sumFields[T any](s *Set, get func(*Host) T) T {
	sum := get(s.Hosts[0])
	for _, h := range s.Hosts[1:] {
		target, added := reflect.ValueOf(&sum).Elem(), reflect.ValueOf(get(h))
		for index := range target.NumField() {
			if field := target.Field(index); field.CanInt() {
				field.SetInt(field.Int() + added.Field(index).Int())
			} else if field.CanUint() {
				field.SetUint(field.Uint() + added.Field(index).Uint())
			}
		}
	}
	return sum
}

func (s *Set) onNode(done func(shard.Outcome, []byte)) func(shard.Outcome, []byte) {
	if !s.isPartitioned {
		return done
	}
	return func(outcome shard.Outcome, result []byte) { s.loop.Post(func() { done(outcome, result) }) }
}

func (s *Set) Propose(id shard.ID, write *shard.Write, done func(shard.Outcome, []byte)) {
	s.find(id).Propose(id, write, s.onNode(done))
}
func (s *Set) Read(id shard.ID, request *kv.Request, done func(shard.Outcome, []byte)) {
	s.find(id).Read(id, request, s.onNode(done))
}
func (s *Set) ReadCache(request *kv.Request, done func(shard.Outcome, []byte)) {
	s.findName(request.Shard).Caches.ReadCache(request, s.onNode(done))
}
func (s *Set) TryRead(request *kv.Request, buffer []byte) ([]byte, bool) {
	return s.findName(request.Shard).TryRead(request, buffer)
}
func (s *Set) FindShard(name string) (shard.ID, bool) { return s.findName(name).FindShard(name) }
func (s *Set) HasCacheLease(name string) bool         { return s.findName(name).Caches.HasCacheLease(name) }
func (s *Set) ListNamedConfigs(name string) []*shard.Config {
	return s.findName(name).ListNamedConfigs(name)
}
func (s *Set) CreateShard(config *shard.Config) { s.find(config.ShardID()).CreateShard(config) }
func (s *Set) SubscribeCache(target shard.CacheTarget, readCount uint32) bool {
	return s.find(target.ID).Caches.SubscribeCache(target, readCount)
}
func (s *Set) ListShards() []shard.ID                   { return s.listAll((*Host).ListShards) }
func (s *Set) ListShardsWithDeletions() []shard.ID      { return s.listAll((*Host).ListShardsWithDeletions) }
func (s *Set) ListFencedIDs() []shard.ID                { return s.listAll((*Host).ListFencedIDs) }
func (s *Set) ListHeldReplicas() []shard.ID             { return s.listAll((*Host).ListHeldReplicas) }
func (s *Set) ListOrphans() []shard.ID                  { return s.listAll((*Host).ListOrphans) }
func (s *Set) OrphanCount() int                         { return sumAll(s, (*Host).OrphanCount) }
func (s *Set) OrphanReplicas() int                      { return sumAll(s, (*Host).OrphanReplicas) }
func (s *Set) CloseSnapshots() int                      { return sumAll(s, (*Host).CloseSnapshots) }
func (s *Set) ReplicaBytes() uint64                     { return sumAll(s, (*Host).ReplicaBytes) }
func (s *Set) Stats() Stats                             { return sumFields(s, (*Host).Stats) }
func (s *Set) CacheStats() leasecache.CacheStats        { return s.Hosts[0].Caches.CacheStats() }
func (s *Set) HotKeyStats() replica.HotKeyStats         { return sumFields(s, (*Host).HotKeyStats) }
func (s *Set) StopCaches()                              { s.callAll(func(h *Host) { h.Caches.StopCaches() }) }
func (s *Set) IsRecovering() bool                       { return s.Hosts[0].IsRecovering() }
func (s *Set) CountElections() map[int64]int            { return s.Hosts[0].CountElections() }
func (s *Set) CountFailovers() (int, time.Duration)     { return s.Hosts[0].CountFailovers() }
func (s *Set) MeasureLongestApply() time.Duration       { return s.Hosts[0].MeasureLongestApply() }
func (s *Set) AddForwardedBytes(byteCount int)          { s.Hosts[0].AddForwardedBytes(byteCount) }
func (s *Set) FindQueueLimit(node topology.NodeID) int  { return s.Hosts[0].Links.FindQueueLimit(node) }
func (s *Set) HasRecentQueue(node topology.NodeID) bool { return s.Hosts[0].HasRecentQueue(node) }
func (s *Set) MeasureQueueDelay(node topology.NodeID) time.Duration {
	return s.Hosts[0].Links.MeasureQueueDelay(node)
}
func (s *Set) ConfirmLink(node topology.NodeID, sentAt mono.Time) bool {
	return s.Hosts[0].ConfirmLink(node, sentAt)
}

func (s *Set) StartPrefill(workingSet kv.WorkingSet, findLink func(string) *bandwidth.Link) {
	if !s.isPartitioned {
		s.Hosts[0].Caches.StartPrefill(workingSet, findLink)
	}
}

func (s *Set) CountLedVoters(matches func(topology.NodeID) bool) int {
	return sumAll(s, func(h *Host) int { return h.CountLedVoters(matches) })
}

func (s *Set) CountOverdueVoterNodes(matches func(topology.NodeID) bool) int {
	return sumAll(s, func(h *Host) int { return h.CountOverdueVoterNodes(matches) })
}

func (s *Set) Observe(observer shard.Observer) {
	s.callAll(func(h *Host) {
		if s.isPartitioned {
			h.nodeObservers = append(h.nodeObservers, observer)
		} else {
			h.Observe(observer)
		}
	})
}

// ObserveSession calls observer on the node loop.
func (s *Set) ObserveSession(observer replica.SessionObserver) {
	onApply := observer.OnApply
	observer.OnApply = func(config *shard.Config, sequence uint64, result []byte) {
		s.loop.Post(func() { onApply(config, sequence, result) })
	}
	s.callAll(func(h *Host) { h.ObserveSession(observer) })
}

func (s *Set) CallAtIndex(id shard.ID, index uint64, callback func()) (cancel func()) {
	h := s.find(id)
	return h.CallAtIndex(id, index, func() { h.config.Partition.EnterNode(); callback() })
}

func (s *Set) OnDamage(callback func(*shard.State)) {
	s.callAll(func(h *Host) {
		h.OnDamage(func(state *shard.State) { h.config.Partition.EnterNode(); callback(state) })
	})
}

func (s *Set) OnMachinePanic(callback func(shard.ID, error)) {
	s.callAll(func(h *Host) {
		h.OnMachinePanic(func(id shard.ID, err error) { h.config.Partition.EnterNode(); callback(id, err) })
	})
}

func (s *Set) SetCachePolicy(admit func(shard.CacheRequest) bool) {
	s.callAll(func(h *Host) {
		h.Caches.SetCachePolicy(func(request shard.CacheRequest) bool { h.config.Partition.EnterNode(); return admit(request) })
	})
}

func (s *Set) ScanReplicas(visit func(*shard.Config) bool, done func()) {
	scanHosts(s.Hosts, visit, done)
}

func scanHosts(hosts []*Host, visit func(*shard.Config) bool, done func()) {
	shouldContinue := true
	hosts[0].ScanReplicas(func(config *shard.Config) bool { shouldContinue = visit(config); return shouldContinue }, func() {
		if shouldContinue && len(hosts) > 1 {
			scanHosts(hosts[1:], visit, done)
		} else {
			done()
		}
	})
}
