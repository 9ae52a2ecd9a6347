package replica

// minPreloadCount is the number of replicas from which preloading pays.
const minPreloadCount = 8

// Preloader brings the memory of many replicas into the CPU's cache before an event reaches each in turn. Handling an
// event waits for one cache miss after another, while the loads of these short loops overlap. It changes no replica.
type Preloader struct {
	// raftUsers are those of replicas whose event calls the Raft library.
	replicas, raftUsers []*Replica
	// sum keeps the compiler from removing the loads.
	sum uint64
}

// Add queues r for the next Run. usesRaft includes the state of the Raft library.
func (p *Preloader) Add(r *Replica, usesRaft bool) {
	if p.replicas = append(p.replicas, r); usesRaft {
		p.raftUsers = append(p.raftUsers, r)
	}
}

// Run preloads the queued replicas, one level of pointers at a time.
func (p *Preloader) Run() {
	if len(p.replicas) >= minPreloadCount {
		for _, r := range p.replicas {
			p.sum += r.loadFields()
		}
		for _, r := range p.replicas {
			p.sum += r.loadReferences()
		}
		for _, r := range p.raftUsers {
			if r.raw.HasReady() {
				p.sum++
			}
		}
	}
	clear(p.replicas)
	clear(p.raftUsers)
	p.replicas, p.raftUsers = p.replicas[:0], p.raftUsers[:0]
}

// loadFields reads about one field of each cache line of r.
func (r *Replica) loadFields() uint64 {
	return r.id + r.log.StartIndex() + uint64(len(r.peers)) + r.commit + uint64(len(r.unapplied)) + r.io.installCount +
		r.holder.Version() + r.evaluatedVersion + r.gate.view.appliedIndex + uint64(r.election.termSince) + r.replicatedIndex +
		uint64(r.wakeAt)
}

// loadReferences reads the objects that most events reach from r.
func (r *Replica) loadReferences() uint64 {
	term, _ := r.log.Term(r.log.StartIndex() + 1)
	sum := term + r.state.Index + uint64(len(r.state.Sessions))
	for _, peer := range r.peers {
		sum += peer.Replica + uint64(peer.follower.lastSent)
	}
	if r.leadership != nil {
		sum += r.leadership.firstIndex
	}
	if r.requests != nil {
		sum += uint64(r.requests.writeBytes)
	}
	return sum
}
