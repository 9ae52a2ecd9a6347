package demand

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"sunkv/internal/placement/forecast"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

const (
	// storeDelay is how long a changed model waits to be stored. A crash loses that much demand.
	storeDelay        = 20 * time.Second
	maxModelsPerBatch = 256
	// The second byte of a key under storage.PrefixForecast. These values are part of the stored format.
	keyModel  = 'm'
	keyRegion = 'r'
	// keyTimestamp sorts after keyModel, so a record is loaded before its timestampMs.
	keyTimestamp = 't'
)

// modelStore tracks the models that differ from their stored form.
type modelStore struct {
	timer     eventloop.Timer
	dirty     []*record
	isWriting bool
	// waiters are called once dirty has been written and synced.
	waiters []func()
}

func encodeModelKey(kind byte, name string) []byte {
	return append([]byte{storage.PrefixForecast, kind}, name...)
}

// loadModels skips a model that it cannot decode, such as one of another format version: it is learned again.
// Models beyond computeMaxRecordCount stay on the disk for a start with more memory.
func (s *Service) loadModels() error {
	err := s.config.Engine.Scan([]byte{storage.PrefixForecast}, []byte{storage.PrefixForecast + 1}, false, func(key, value []byte) bool {
		if len(key) == 2 && key[1] == keyRegion {
			_ = s.region.UnmarshalBinary(value)
		} else if len(key) >= 2 && key[1] == keyModel {
			if r := (&record{name: string(key[2:])}); len(s.records) < computeMaxRecordCount() && r.Model.UnmarshalBinary(value) == nil {
				s.insertRecord(r)
			}
		} else if len(key) >= 2 && key[1] == keyTimestamp {
			if r := s.records[string(key[2:])]; r != nil {
				r.timestampMs, _ = binary.Varint(value)
			}
		}
		return true
	})
	if err != nil {
		return fmt.Errorf("load the forecast models: %w", err)
	}
	return nil
}

func (s *Service) markDirty(r *record) {
	if r.isDirty {
		return
	}
	r.isDirty = true
	if s.store.dirty = append(s.store.dirty, r); len(s.store.dirty) == 1 {
		s.store.timer.Reset(storeDelay)
	}
}

// storeModels writes every changed model in bounded batches. If done is not nil, it runs once they are durable.
func (s *Service) storeModels(done func()) {
	if done != nil {
		s.store.waiters = append(s.store.waiters, done)
	}
	if s.store.isWriting {
		return
	}
	count := min(len(s.store.dirty), maxModelsPerBatch)
	write := &modelWrite{region: s.region, models: make([]storedModel, count)}
	for index, r := range s.store.dirty[:count] {
		r.isDirty, write.models[index].name = false, r.name
		if current := s.records[r.name]; current != nil && !current.isSubstitute {
			write.models[index] = storedModel{name: r.name, model: current.Model, timestampMs: current.timestampMs, exists: true}
		}
	}
	s.store.dirty = s.store.dirty[count:]
	var waiters []func()
	isLast := len(s.store.dirty) == 0
	if isLast {
		waiters, s.store.waiters = s.store.waiters, nil
	}
	s.store.isWriting = true
	s.config.Loop.Submit(eventloop.QueueBulk, func() error { return write.commit(s.config.Engine, len(waiters) > 0) }, func() {
		s.store.isWriting = false
		for _, waiter := range waiters {
			waiter()
		}
		if !isLast || len(s.store.waiters) > 0 {
			s.storeModels(nil)
		} else if len(s.store.dirty) > 0 {
			s.store.timer.Reset(storeDelay)
		}
	})
}

// modelWrite holds copies of the state to store, so that a worker can encode them.
type modelWrite struct {
	region forecast.Region
	models []storedModel
}

type storedModel struct {
	name        string
	model       forecast.Model
	timestampMs int64
	exists      bool
}

func (w *modelWrite) commit(engine storage.Engine, sync bool) error {
	batch := engine.NewBatch()
	value, _ := w.region.MarshalBinary() // Encoding forecast state cannot fail.
	batch.Put([]byte{storage.PrefixForecast, keyRegion}, value)
	for index := range w.models {
		if stored := &w.models[index]; stored.exists {
			value, _ = stored.model.MarshalBinary()
			batch.Put(encodeModelKey(keyModel, stored.name), value)
			batch.Put(encodeModelKey(keyTimestamp, stored.name), binary.AppendVarint(nil, stored.timestampMs))
		} else {
			batch.Delete(encodeModelKey(keyModel, stored.name))
			batch.Delete(encodeModelKey(keyTimestamp, stored.name))
		}
	}
	return batch.Commit(sync)
}

func (s *Service) encodeModels(to topology.NodeID, versions []recordVersion) ([]byte, []recordVersion) {
	isLive := s.config.Topology.Health(to) == topology.Live
	versions = slices.DeleteFunc(versions, func(version recordVersion) bool {
		r := version.record
		if !isLive && s.records[r.name] == r {
			s.updates.Add(r, storeDelay)
		}
		return !isLive || s.records[r.name] != r || r.revision != version.revision || s.findOwner(s.self.Region, r.name) != to
	})
	batch := &ModelBatch{}
	for _, version := range versions {
		r := version.record
		state, _ := r.Model.MarshalBinary() // Encoding forecast state cannot fail.
		batch.Models = append(batch.Models, &ModelBatch_Model{
			Shard: []byte(r.name), State: state, TimestampMs: r.timestampMs, Session: r.encodeSession(s.config.Clock.Now()),
		})
	}
	return peer.Marshal(batch), versions
}

// serveModels adopts the models of slots that this node has taken over. It keeps a model of its own that predicts more,
// because the sender may have counted only a few stray requests. It keeps the hints of both.
func (s *Service) serveModels(_ topology.NodeID, payload []byte) []byte {
	var batch ModelBatch
	if batch.UnmarshalVT(payload) != nil {
		return nil
	}
	reply, now := &ReportReply{}, s.config.Clock.Now()
	for index, model := range batch.Models {
		var received Tracker
		name := string(model.Shard)
		if s.findOwner(s.self.Region, name) != s.self.ID {
			reply.RejectedIndexes = append(reply.RejectedIndexes, uint32(index))
			continue
		}
		if received.Model.UnmarshalBinary(model.State) != nil {
			continue
		}
		received.Update(&s.region, now)
		isNew := s.records[name] == nil
		if r := s.ensureRecord(name); r != nil {
			if isNew || r.timestampMs < model.TimestampMs {
				r.timestampMs = model.TimestampMs
			}
			hints := slices.Concat(received.Model.ListHints(now), r.Model.ListHints(now))
			if sumReads(received.Prediction()) >= sumReads(r.Prediction()) {
				r.Model = received.Model
			}
			r.Model.AddHints(now, hints...)
			r.resumeSession(now, model.Session)
			s.finishModelChange(r, 0)
		} else {
			reply.RejectedIndexes = append(reply.RejectedIndexes, uint32(index))
		}
	}
	return peer.Marshal(reply)
}

func (s *Service) receiveModelReply(to topology.NodeID, versions []recordVersion, payload []byte) {
	var reply ReportReply
	if reply.UnmarshalVT(payload) != nil {
		return
	}
	for index, version := range versions {
		r := version.record
		if slices.Contains(reply.RejectedIndexes, uint32(index)) {
			if s.records[r.name] == r {
				s.updates.Add(r, storeDelay)
			}
		} else if s.findOwner(s.self.Region, r.name) == to && r.revision == version.revision {
			s.deleteRecord(r)
		}
	}
	// Without a durable deletion, a restart would send hints again that have been removed since.
	s.storeModels(func() {})
}

// finishModelChange stores a model that was changed from outside, and predicts from it after delay.
func (s *Service) finishModelChange(r *record, delay time.Duration) {
	r.isProvisional, r.isSubstitute = false, false
	r.revision++
	r.InvalidatePrediction()
	s.markDirty(r)
	s.updates.Add(r, delay)
}
