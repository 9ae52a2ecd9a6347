package tail

import (
	"crypto/sha256"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"sunkv/internal/kv"
	"sunkv/internal/redis/backend"
)

// groupKey identifies the tails that can share a request.
type groupKey struct {
	digest       [sha256.Size]byte
	isBackground bool
}

// tailGroup is one waiting request, and the tails that share it.
type tailGroup struct {
	key     groupKey
	request *kv.Request
	members map[*tail]struct{}
}

// Set lets the tails that wait at one position of a stream share one request.
type Set struct {
	*backend.Backend
	count atomic.Int64
	// canceler is nil if the executor cannot cancel a request.
	canceler kv.ReadCanceler

	mutex  sync.Mutex
	groups map[groupKey]*tailGroup
	// unused holds the groups whose tails have all ended. A client that repeats its wait joins one again.
	unused map[*tailGroup]struct{}
}

// NewSet returns the Set of a node.
func NewSet(shared *backend.Backend) *Set {
	canceler, _ := shared.Executor.(kv.ReadCanceler)
	return &Set{Backend: shared, canceler: canceler, groups: make(map[groupKey]*tailGroup), unused: make(map[*tailGroup]struct{})}
}

// joinGroup returns a group if it is new, so that the caller must submit request.
func (s *Set) joinGroup(request *kv.Request, member *tail) (created *tailGroup, err error) {
	key := groupKey{sha256.Sum256(request.Payload), request.IsBackground}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if member.isEnded.Load() {
		return nil, nil
	}
	if s.groups[key] == nil {
		if len(s.groups) >= maxTailCount && !s.cancelUnusedGroup() {
			return nil, errTooManyTails
		}
		created = &tailGroup{key: key, request: request, members: make(map[*tail]struct{})}
		s.groups[key] = created
	}
	member.group = s.groups[key]
	member.group.members[member] = struct{}{}
	delete(s.unused, member.group)
	return created, nil
}

func (s *Set) cancelUnusedGroup() (found bool) {
	if s.canceler == nil {
		return false
	}
	for group := range s.unused {
		s.removeGroup(group)
		s.canceler.CancelRead(group.request)
		return true
	}
	return false
}

func (s *Set) removeGroup(group *tailGroup) {
	delete(s.unused, group)
	if s.groups[group.key] == group {
		delete(s.groups, group.key)
	}
}

func (s *Set) leaveGroup(member *tail) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if group := member.group; group != nil && s.groups[group.key] == group {
		delete(group.members, member)
		if len(group.members) == 0 {
			s.unused[group] = struct{}{}
		}
	}
}

// takeMembers ends a group. Its submitter comes first, so that its next request continues the same wait.
func (s *Set) takeMembers(group *tailGroup, submitter *tail) []*tail {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeGroup(group)
	members := slices.Collect(maps.Keys(group.members))
	if index := slices.Index(members, submitter); index > 0 {
		members[0], members[index] = submitter, members[0]
	}
	return members
}
