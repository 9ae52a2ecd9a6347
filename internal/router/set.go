package router

import (
	"encoding/binary"

	"sunkv/internal/adminapi"
	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
)

// attemptIDStep leaves the low byte of an attempt's id for the index of its partition. The prototype requires the same
// number of partitions on all nodes, because each partition drops the write attempts whose ids do not ascend.
const attemptIDStep = 256

// Set is the router of the node loop. It has one Router per partition, or one on the node loop.
type Set struct {
	Routers []*Router
	// NodeLoop is nil if the only Router runs there.
	NodeLoop eventloop.Loop
}

// SplitMessages sends each message to the Router of its shard.
func (s *Set) SplitMessages(network peer.PartitionedNetwork) {
	network.Split(kindAttempt, func(message peer.Message, deliver func(int, func())) {
		index := 0
		if len(message.Payload) >= 18 && message.Payload[9] == 2<<3|1 {
			index = shard.ID(binary.LittleEndian.Uint64(message.Payload[10:])).FindPartition(len(s.Routers))
		}
		deliver(index, func() { s.Routers[index].server.receiveAttempt(message) })
	})
	network.Split(kindReply, func(message peer.Message, deliver func(int, func())) {
		if len(message.Payload) >= 9 {
			index := int(message.Payload[1]) % len(s.Routers)
			deliver(index, func() { s.Routers[index].receiveReply(message) })
		}
	})
	network.Select(kindProbe, func(message peer.Message) int {
		var probe Probe
		if body, isRequest := peer.DecodeCallRequest(message.Payload); !isRequest || probe.UnmarshalVT(body) != nil {
			return -1
		}
		return shard.FindNamePartition(string(probe.Name), len(s.Routers))
	})
}

func (s *Set) find(name string) *Router {
	return s.Routers[shard.FindNamePartition(name, len(s.Routers))]
}

func (s *Set) onNode(done func(Location, error)) func(Location, error) {
	if s.NodeLoop == nil {
		return done
	}
	return func(location Location, err error) { s.NodeLoop.Post(func() { done(location, err) }) }
}

func (s *Set) TryRead(request *kv.Request, buffer []byte) ([]byte, bool) {
	return s.find(request.Shard).TryRead(request, buffer)
}

func (s *Set) Submit(request *kv.Request, done func(kv.Response)) {
	if s.NodeLoop == nil {
		s.Routers[0].Submit(request, done)
	} else {
		s.find(request.Shard).Submit(request, func(response kv.Response) { s.NodeLoop.Post(func() { done(response) }) })
	}
}

func (s *Set) Resolve(name string, forceRefresh bool, done func(Location, error)) {
	s.find(name).Resolve(name, forceRefresh, s.onNode(done))
}

func (s *Set) ResolveID(name string, id shard.ID, forceRefresh bool, done func(Location, error)) {
	s.find(name).ResolveID(name, id, forceRefresh, s.onNode(done))
}

func (s *Set) ForgetDroppedShard(name string, id shard.ID) { s.find(name).ForgetDroppedShard(name, id) }
func (s *Set) LearnFirstConfig(config *shard.Config) {
	s.find(string(config.Name)).LearnFirstConfig(config)
}
func (s *Set) AnnounceStop()                       { s.Routers[0].AnnounceStop() }
func (s *Set) DescribeTimeouts() adminapi.Timeouts { return s.Routers[0].DescribeTimeouts() }
func (s *Set) Stats() Stats                        { return s.Routers[0].Stats() }

// ClientSet is a ClientExecutor for a Set.
type ClientSet struct{ *Set }

func (s ClientSet) Submit(request *kv.Request, done func(kv.Response)) {
	ClientExecutor{s.find(request.Shard)}.Submit(request, done)
}
func (s ClientSet) CancelRead(request *kv.Request) { s.find(request.Shard).CancelRead(request) }

func (s ClientSet) RefuseExpiredRequests() {
	for _, r := range s.Routers {
		ClientExecutor{r}.RefuseExpiredRequests()
	}
}

// PartitionCatalog is the Catalog of a partition. Its callbacks run on the node loop, which may use the partition's state.
type PartitionCatalog struct {
	Catalog
	Partition eventloop.Partition
}

func (c PartitionCatalog) Lookup(name string, deadline mono.Time, done func(*shard.Config, error)) {
	c.Partition.EnterNode()
	c.Catalog.Lookup(name, deadline, done)
}

func (c PartitionCatalog) Create(name string, deadline mono.Time, done func(*shard.Config, error)) {
	c.Partition.EnterNode()
	c.Catalog.Create(name, deadline, done)
}

func (c PartitionCatalog) FindOtherName(name string, id uint64, deadline mono.Time, done func(string, error)) {
	c.Partition.EnterNode()
	c.Catalog.FindOtherName(name, id, deadline, done)
}

func (c PartitionCatalog) FindDroppedTokens(name string, tokenKeys [][]byte, deadline mono.Time, done func([]uint64, error)) {
	c.Partition.EnterNode()
	c.Catalog.FindDroppedTokens(name, tokenKeys, deadline, done)
}
