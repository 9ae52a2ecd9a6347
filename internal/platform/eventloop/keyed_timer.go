package eventloop

import (
	"time"

	"github.com/google/btree"

	"sunkv/internal/platform/mono"
)

const (
	// TimerResolution divides the times of all delays of at least twice its length, so that their keys share a wake-up, and the
	// messages that they cause share a packet. It divides the intervals of a node's periodic timers too.
	TimerResolution = 125 * time.Millisecond
	// maxKeysPerTurn and turnPause keep a burst of due keys from delaying the loop's other events.
	maxKeysPerTurn = 16
	turnPause      = time.Microsecond
	treeDegree     = 16
)

type entry[Key comparable] struct {
	at mono.Time
	// sequence orders entries with the same time.
	sequence uint64
	key      Key
}

// KeyedTimer holds at most one time per key. Its methods must be called on the event loop.
type KeyedTimer[Key comparable] struct {
	loop         Loop
	run          func(Key)
	timer        Timer
	timerAt      mono.Time
	lastSequence uint64
	entries      map[Key]entry[Key]
	order        *btree.BTreeG[entry[Key]]
}

// NewKeyedTimer returns a KeyedTimer that calls run for each key that is due, in order of time.
func NewKeyedTimer[Key comparable](loop Loop, run func(Key)) *KeyedTimer[Key] {
	s := &KeyedTimer[Key]{loop: loop, run: run, entries: make(map[Key]entry[Key])}
	s.order = btree.NewG(treeDegree, func(a, b entry[Key]) bool { return a.at < b.at || a.at == b.at && a.sequence < b.sequence })
	s.timer = loop.NewTimer(s.runDueKeys)
	return s
}

// Add makes key due after delay, or up to TimerResolution later, unless it is already due earlier.
func (s *KeyedTimer[Key]) Add(key Key, delay time.Duration) {
	delay = max(delay, 0)
	at := s.loop.Now().Add(delay)
	if excess := time.Duration(at) % TimerResolution; delay >= 2*TimerResolution && excess > 0 {
		at, delay = at.Add(TimerResolution-excess), delay+TimerResolution-excess
	}
	if existing, ok := s.entries[key]; ok && existing.at <= at {
		return
	}
	s.Remove(key)
	s.lastSequence++
	added := entry[Key]{at: at, sequence: s.lastSequence, key: key}
	s.entries[key] = added
	s.order.ReplaceOrInsert(added)
	if s.timerAt == 0 || at < s.timerAt {
		s.timerAt = at
		s.timer.Reset(delay)
	}
}

// Remove cancels key, if it is scheduled.
func (s *KeyedTimer[Key]) Remove(key Key) {
	if existing, ok := s.entries[key]; ok {
		delete(s.entries, key)
		s.order.Delete(existing)
	}
}

// Len returns the number of scheduled keys.
func (s *KeyedTimer[Key]) Len() int { return len(s.entries) }

func (s *KeyedTimer[Key]) runDueKeys() {
	now := s.loop.Now()
	for range maxKeysPerTurn {
		first, ok := s.order.Min()
		if !ok || first.at > now {
			break
		}
		s.Remove(first.key)
		s.run(first.key)
	}
	s.timerAt = 0
	if first, ok := s.order.Min(); ok {
		delay := max(first.at.Sub(s.loop.Now()), turnPause)
		s.timerAt = s.loop.Now().Add(delay)
		s.timer.Reset(delay)
	}
}
