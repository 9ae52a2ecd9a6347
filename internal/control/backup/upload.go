package backup

import (
	"cmp"
	"errors"
	"io"
	"slices"

	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/leadercommand"
	"sunkv/internal/control/operation"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/bandwidth"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// maxLoadCount bounds the chunks of one shard that are in flight.
	maxLoadCount = 256
	// A value is sent in fragments of chunksPerFragment chunks, because all shards' appends wait behind one entry on a link.
	// Each fragment rewrites the record, so there are at most maxFragmentCount.
	chunksPerFragment, maxFragmentCount = 8, 64
)

// recordIterator calls visit for each record, until that fails.
type recordIterator func(visit func(key, value []byte) error) error

func VisitSource(source backupfile.Source, visit func(key, value []byte) error) error {
	for {
		records, err := source.ReadRecords()
		if errors.Is(err, io.EOF) {
			return nil
		}
		decodeErr := shard.VisitRecords(records, func(key, value []byte) {
			if err == nil {
				err = visit(key, value)
			}
		})
		if err := cmp.Or(err, decodeErr); err != nil {
			return err
		}
	}
}

// CompleteLoad commits all records to the loading shard that leader describes, and then makes it serve.
func (o *Operator) CompleteLoad(leader *leadercommand.CommandReply, iterate recordIterator) error {
	chunkBytes, err := operation.Await(o.caller, func(done func(int, error)) { done(o.service.estimateChunkBytes(leader.Config), nil) })
	if err != nil {
		return err
	}
	p := &pusher{service: o.service, leader: leader, chunkBytes: chunkBytes}
	// A recovered shard has no home region to return to, and its first voter may be in a rollback wait.
	isRecovery := leader.Config.Settings.GetPredecessorId() != 0
	var chunk []byte
	push := func(load *leadercommand.Command) (err error) {
		chunkBytes, err = operation.Await(o.caller, func(done func(int, error)) { p.push(load, done) })
		return err
	}
	flush := func() error {
		full := chunk
		chunk = nil
		return push(&leadercommand.Command{Records: full})
	}
	err = iterate(func(key, value []byte) (err error) {
		if fragmentBytes := max(chunksPerFragment*chunkBytes, len(value)/maxFragmentCount+1, len(key)); len(value) > fragmentBytes {
			return pushFragments(key, value, fragmentBytes, push)
		}
		if len(chunk) >= chunkBytes {
			err = flush()
			chunk = make([]byte, 0, chunkBytes+chunkBytes/16)
		}
		chunk = shard.AppendRecord(chunk, key, value)
		return err
	})
	if err == nil {
		err = flush()
	}
	if err == nil {
		_, err = operation.Await(o.caller, func(done func(int, error)) {
			p.isComplete, p.producer = true, done
			p.resumeProducer()
		})
	}
	if err == nil {
		leader, err = o.commands.Run(string(leader.Config.Name), &leadercommand.Command{ShardId: leader.Config.Id, Action: leadercommand.Command_ACTION_SET_PHASE, Phase: shard.Phase_PHASE_SERVING})
	}
	if err != nil || isRecovery {
		return err
	}
	return o.caller.RunStep(func(done func(error)) {
		o.service.waitForHomeLeader(leader, o.service.config.Loop.Now().Add(leadercommand.CommandTimeout), done)
	})
}

func pushFragments(key, value []byte, fragmentBytes int, push func(*leadercommand.Command) error) error {
	end := 0
	for fragment := range slices.Chunk(value, fragmentBytes) {
		end += len(fragment)
		if err := push(&leadercommand.Command{Records: shard.AppendRecord(nil, key, fragment), FragmentEnd: uint32(end)}); err != nil {
			return err
		}
	}
	return nil
}

// waitForHomeLeader waits for the return of leadership while the first voter's node is live, until deadline. The shard serves
// meanwhile, so done never gets an error.
func (s *Service) waitForHomeLeader(leader *leadercommand.CommandReply, deadline mono.Time, done func(error)) {
	home := leader.Config.FindReplica(1).Node()
	if home == 0 || uint64(home) == leader.Leader || s.config.Topology.Health(home) != topology.Live || s.config.Loop.Now() >= deadline {
		done(nil)
		return
	}
	operation.RunAfter(s.config.Loop, operation.RetryDelay, func() {
		barrier := &leadercommand.Command{ShardId: leader.Config.Id, Action: leadercommand.Command_ACTION_BARRIER}
		s.config.Commands.Run(string(leader.Config.Name), barrier, leadercommand.CommandTimeout, func(reply *leadercommand.CommandReply, err error) {
			if err != nil {
				done(nil)
			} else {
				s.waitForHomeLeader(reply, deadline, done)
			}
		})
	})
}

// pusher keeps a window of loads in flight, on the event loop. They may apply in any order.
type pusher struct {
	service *Service
	// leader is the latest reply of the shard's leader.
	leader       *leadercommand.CommandReply
	chunkBytes   int
	pendingCount int
	pendingBytes int
	err          error
	// producer, if set, waits for space in the window, or for an empty window if isComplete. It receives chunkBytes.
	producer   func(int, error)
	isComplete bool
}

func (p *pusher) push(load *leadercommand.Command, done func(chunkBytes int, err error)) {
	weight := 1 + len(load.Records)*chunkWeight/p.chunkBytes
	p.service.loadWindow.acquire(weight, func() { p.startLoad(load, weight, done) })
}

func (p *pusher) startLoad(load *leadercommand.Command, weight int, done func(chunkBytes int, err error)) {
	p.pendingCount, p.pendingBytes, p.producer = p.pendingCount+1, p.pendingBytes+len(load.Records), done
	config := p.leader.Config
	p.acquirePermits(len(load.Records), func() {
		load.ShardId, load.Action = config.Id, leadercommand.Command_ACTION_LOAD
		p.service.config.Commands.Run(string(config.Name), load, leadercommand.CommandTimeout, func(reply *leadercommand.CommandReply, err error) {
			p.pendingCount, p.pendingBytes, p.err = p.pendingCount-1, p.pendingBytes-len(load.Records), cmp.Or(p.err, err)
			if err == nil {
				p.leader = reply
			}
			p.resumeProducer()
			p.service.loadWindow.release(weight)
		})
	})
	p.resumeProducer()
}

func (p *pusher) resumeProducer() {
	hasCapacity := !p.isComplete && p.pendingCount < maxLoadCount && p.pendingBytes < maxLoadCount*bandwidth.MaxGrantBytes
	if producer := p.producer; producer != nil && (hasCapacity || p.pendingCount == 0 || p.err != nil) {
		p.producer = nil
		producer(p.chunkBytes, p.err)
	}
}

// acquirePermits waits for the budget of each link that a load crosses: to the leader, and from there to each member.
// Raft itself is not paced. A member that does not answer is skipped, and later catches up through staging.
func (p *pusher) acquirePermits(byteCount int, done func()) {
	s, config := p.service, p.leader.Config
	leader := config.FindNode(topology.NodeID(p.leader.Leader))
	pendingCount, chunkBytes := 1, uint64(bandwidth.MaxGrantBytes)
	finish := func() {
		if pendingCount--; pendingCount == 0 {
			p.chunkBytes = int(max(chunkBytes, bandwidth.MinGrantBytes))
			done()
		}
	}
	for _, member := range config.Members {
		permit := &Permit{Region: leader.GetRegion(), ByteCount: uint64(byteCount), IsReplicated: member != leader}
		if member == leader {
			permit.Region = s.config.Topology.Self().Region
		}
		if permit.Region == member.Region || s.config.Topology.Health(member.Node()) != topology.Live {
			continue
		}
		pendingCount++
		s.requestPermit(member.Node(), permit, func(grantBytes uint64) {
			chunkBytes = min(chunkBytes, grantBytes)
			finish()
		})
	}
	finish()
}
