package diskspace

import "sunkv/internal/topology"

// Reservation is the most record bytes that the unapplied entries of a replica can store beyond their payloads.
type Reservation struct {
	RecordBytes uint64
	// Members holds the nodes of all members if the replica leads, and is otherwise empty.
	Members []topology.NodeID
}

// reservations holds the Reservations of a node's replicas, and their sums.
type reservations struct {
	byShard                   map[uint64]Reservation
	totalBytes, followerBytes uint64
	leaderBytes               map[topology.NodeID]uint64
}

// Reserve replaces the Reservation of shardID.
func (r *reservations) Reserve(shardID uint64, reservation Reservation) {
	if r.byShard == nil {
		r.byShard, r.leaderBytes = make(map[uint64]Reservation), make(map[topology.NodeID]uint64)
	}
	previous := r.byShard[shardID]
	r.addToSums(previous.Members, -previous.RecordBytes)
	r.addToSums(reservation.Members, reservation.RecordBytes)
	if reservation.RecordBytes == 0 {
		delete(r.byShard, shardID)
	} else {
		r.byShard[shardID] = reservation
	}
}

// addToSums subtracts if byteCount is negated, since unsigned sums wrap around.
func (r *reservations) addToSums(members []topology.NodeID, byteCount uint64) {
	r.totalBytes += byteCount
	if len(members) == 0 {
		r.followerBytes += byteCount
	}
	for _, node := range members {
		r.leaderBytes[node] += byteCount
	}
}

// FindReservedBytes returns the RecordBytes of shardID.
func (r *reservations) FindReservedBytes(shardID uint64) uint64 {
	return r.byShard[shardID].RecordBytes
}

// SumReservations returns the RecordBytes of all replicas, and of those that do not lead.
func (r *reservations) SumReservations() (totalBytes, followerBytes uint64) {
	return r.totalBytes, r.followerBytes
}

// SumLeaderReservations returns the RecordBytes of the leaders that have a member on node.
func (r *reservations) SumLeaderReservations(node topology.NodeID) uint64 { return r.leaderBytes[node] }
