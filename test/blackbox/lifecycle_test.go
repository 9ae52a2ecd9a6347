package blackbox

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// commandLineNode is the Node of an operation whose interval is that of a CLI command.
const commandLineNode = "cli"

const idleShardCount = 30

// raceToCreateShard sends the first writes and reads of a new shard to several regions at once.
func (r *run) raceToCreateShard(random *rand.Rand) {
	stream := "{created" + r.newToken() + "}events"
	var racers sync.WaitGroup
	for range 2 + random.IntN(4) {
		writer, reader, delay := choose(random, r.nodes), choose(random, r.nodes), chooseDuration(random, 0, 150*time.Millisecond)
		racers.Go(func() {
			r.execute(reader, newLengthRead(stream))
			r.execute(reader, newLengthRead(stream))
		})
		racers.Go(func() {
			time.Sleep(delay)
			r.execute(writer, r.newAppend(streamModel, stream))
			r.execute(reader, newLengthRead(stream))
		})
	}
	racers.Wait()
}

// startIdleShardClients uses shards that are pinned and read, but written so rarely that their Raft groups are idle
// when a fault begins. Each write is followed by a read in every region.
func (r *run) startIdleShardClients() {
	chooseShard := func(random *rand.Rand) *shardWorkload {
		return &shardWorkload{run: r, name: fmt.Sprint("idle", random.IntN(idleShardCount))}
	}
	r.repeat(500*time.Millisecond, time.Second, func(random *rand.Rand) { chooseShard(random).moveShard(random) })
	r.repeat(20*time.Millisecond, 20*time.Millisecond, func(random *rand.Rand) {
		r.execute(choose(random, r.nodes), newLengthRead(chooseShard(random).key("events")))
	})
	r.repeat(250*time.Millisecond, 100*time.Millisecond, func(random *rand.Rand) {
		stream := chooseShard(random).key("events")
		if !r.execute(choose(random, r.nodes), r.newAppend(streamModel, stream)) {
			return
		}
		for _, region := range regions {
			n := r.chooseNodeIn(random, region)
			r.clients.Go(func() { r.execute(n, newLengthRead(stream)) })
		}
	})
}

// startDropClients writes and reads a shard in all regions while it is moved and dropped repeatedly.
func (r *run) startDropClients(name string) {
	stream := "{" + name + "}events"
	r.repeat(150*time.Millisecond, 400*time.Millisecond, func(random *rand.Rand) {
		r.execute(choose(random, r.nodes), r.newAppend(dropModel, stream))
	})
	for range 2 {
		r.repeat(30*time.Millisecond, 200*time.Millisecond, func(random *rand.Rand) {
			r.execute(choose(random, r.nodes), newRangeRead(dropModel, stream))
		})
	}
	r.repeat(3*time.Second, time.Second, (&shardWorkload{run: r, name: name}).moveShard)
	r.repeat(6*time.Second, never, func(random *rand.Rand) {
		o := newOperation(dropModel, stream, kindDelete, "", "shard", "drop", name, "--yes")
		o.Node, o.Call, o.Outcome = commandLineNode, r.now(), succeeded
		if _, err := r.runAdminCommand(choose(random, r.nodes), o.Commands[0]...); err != nil {
			o.Outcome, o.Error = unknown, err.Error()
		}
		o.Return = r.now()
		r.history.addOperations(o)
	})
}

// watchAcrossDrop watches a key whose shard is then dropped and created again by the same number of writes, so that
// versions which restart with the shard are equal. The block must not replace the second value.
func (r *run) watchAcrossDrop(random *rand.Rand) {
	name := "watched" + r.newToken()
	key, n := "{"+name+"}key", choose(random, r.nodes)
	newWrite := func() *operation {
		token := r.newToken()
		return newOperation(registerModel, key, kindWrite, token, "SET", key, token)
	}
	s, first, block := r.openSession(n), newWrite(), newWrite()
	defer s.disconnect()
	first.Commands = append(first.Commands, []string{"WATCH", key})
	s.execute(first)
	if first.Outcome != succeeded {
		return
	}
	if _, err := r.runAdminCommand(n, "shard", "drop", name, "--yes"); err != nil || !r.execute(choose(random, r.nodes), newWrite()) {
		return
	}
	block.Kind, block.Expected, block.Commands = kindCompare, first.Token, wrapInBlock(block.Commands...)
	s.execute(block)
}

// restrictShard confines the shard to three random regions for a few seconds, which deletes its copies elsewhere.
func (w *shardWorkload) restrictShard(random *rand.Rand) {
	n, allowed := choose(random, w.nodes), strings.Join(w.shuffleLiveRegions(random)[:3], ",")
	if _, err := w.runAdminCommand(n, "shard", "unpin", w.name); err != nil {
		return
	}
	// A fault or a concurrent pin can make this fail, with or without an effect.
	_, _ = w.runAdminCommand(n, "shard", "restrict", w.name, "--regions", allowed)
	w.sleep(chooseDuration(random, time.Second, 5*time.Second))
	if err := waitUntil(func() error {
		_, err := w.runAdminCommand(choose(random, w.nodes), "shard", "restrict", w.name, "--any")
		return err
	}); err != nil {
		w.t.Error(err)
	}
}

type backup struct {
	path       string
	start, end time.Duration
}

// takeBackup saves the workload shards under load. It can fail during a fault.
func (r *run) takeBackup(random *rand.Rand) {
	b := backup{path: filepath.Join(r.directory, r.newToken()+".backup"), start: r.now()}
	arguments := []string{"backup", b.path}
	for _, w := range r.workloads {
		arguments = append(arguments, "--shard", w.name)
	}
	if _, err := r.runAdminCommand(choose(random, r.nodes), arguments...); err != nil {
		r.logf("%.300v", err)
		return
	}
	b.end = r.now()
	r.backups = append(r.backups, b)
}

// restoreBackups replaces each shard by each of its backups. It records the restored state as reads that span the
// backup command, so the checkers require one consistent state with all writes that were acknowledged before it.
func (r *run) restoreBackups(n *node, random *rand.Rand) error {
	failures, inheritedRegions := make([]error, len(r.workloads)), strings.Join(r.shuffleLiveRegions(random)[:3], ",")
	var restores sync.WaitGroup
	for index, w := range r.workloads {
		restores.Go(func() {
			// The other shards inherit regions only from a backup that was taken during restrictShard.
			if index == 0 && len(r.backups) > 0 {
				failures[index] = w.runUntilSuccess(n, []string{"shard", "unpin", w.name}, []string{"shard", "restrict", w.name, "--regions", inheritedRegions})
			}
			for _, b := range r.backups {
				failures[index] = errors.Join(failures[index], w.readBackup(n, b))
			}
		})
	}
	restores.Wait()
	return errors.Join(failures...)
}

func (w *shardWorkload) readBackup(n *node, b backup) error {
	if err := w.dropAndRestore(n, b.path); err != nil {
		return err
	}
	// The reads go to a separate history, because only the successful attempt is recorded, with other times.
	reader := &run{cluster: w.cluster, start: w.start}
	reads, err := reader.readUntilAnswered(n, w.newCompleteReads)
	if err != nil {
		return fmt.Errorf("restored from %s: %w", b.path, err)
	}
	for _, o := range reads {
		o.Node, o.Call, o.Return = commandLineNode, b.start, b.end
	}
	w.history.addOperations(reads...)
	return nil
}

// newCompleteReads returns reads of every object that does not expire.
func (w *shardWorkload) newCompleteReads() []*operation {
	reads := append(w.newHotReads(), newRangeRead(streamModel, w.key("events")), newRangeRead(streamModel, w.key("ledger")))
	for index := range coldRegisterCount {
		reads = append(reads, w.newGet(registerModel, "cold", index))
	}
	return reads
}

// readUntilAnswered repeats a pipeline until all of its operations succeed, and returns them.
func (r *run) readUntilAnswered(n *node, newOperations func() []*operation) (operations []*operation, err error) {
	err = waitUntil(func() error {
		operations = newOperations()
		r.execute(n, operations...)
		for _, o := range operations {
			if o.Outcome != succeeded {
				return fmt.Errorf("no success within %v: %v", recoveryTimeout, o)
			}
		}
		return nil
	})
	return operations, err
}

// readFinalState requires every shard to accept a write, and reads all objects in every surviving region.
func (r *run) readFinalState(random *rand.Rand) error {
	var mutex sync.Mutex
	var failures error
	var readers sync.WaitGroup
	startReader := func(region string, newOperations func() []*operation) {
		n := r.chooseNodeIn(random, region)
		readers.Go(func() {
			_, err := r.readUntilAnswered(n, newOperations)
			mutex.Lock()
			defer mutex.Unlock()
			failures = errors.Join(failures, err)
		})
	}
	var streams []string
	for object, operations := range groupBy(r.history.Operations, func(o *operation) string { return o.Object }) {
		if operations[0].Model == streamModel {
			streams = append(streams, object)
		}
	}
	// A write with an unknown outcome can still be applied, so each stream's last operation is a complete read.
	for _, region := range r.shuffleLiveRegions(random) {
		for _, w := range r.workloads {
			startReader(region, func() []*operation { return append(w.newCompleteReads(), w.newExpiryRead(0, w.expiryCount.Load()+1)) })
		}
	}
	readers.Wait()
	for _, stream := range streams {
		startReader(r.shuffleLiveRegions(random)[0], func() []*operation {
			probe := stream + ":probe"
			token := r.newToken()
			return []*operation{newOperation(registerModel, probe, kindWrite, token, "SET", probe, token), newRangeRead(streamModel, stream)}
		})
	}
	readers.Wait()
	return failures
}
