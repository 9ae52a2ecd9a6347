package blackbox

import (
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// transferTokenFormat holds a serial number, the debited account, the credited account and the amount.
	transferTokenFormat = "%d:%d:%d:%d"
	// coldRegisterCount registers are written rarely, so a change that a copy of the shard misses stays visible.
	coldRegisterCount = 40
	// paddingRepeatCount gives a cold write about 4 KB, so that copies take time on a capped link.
	paddingRepeatCount = 150
)

// shardWorkload generates the operations of one shard.
type shardWorkload struct {
	*run
	name string
	// lastValue is a recent value of the hot register, for compare-and-set.
	lastValue   atomic.Value
	expiryCount atomic.Int64
	// pinnedRegions is the leader and the readers of the latest pin.
	pinnedRegions atomic.Value
}

func newOperation(m model, object string, k kind, token string, words ...string) *operation {
	return &operation{Model: m, Object: object, Kind: k, Token: token, Commands: [][]string{words}}
}

func wrapInBlock(commands ...[]string) [][]string {
	return append(append([][]string{{"MULTI"}}, commands...), []string{"EXEC"})
}

func (r *run) newToken() string { return strconv.FormatInt(r.serial.Add(1), 10) }

func (r *run) newAppend(m model, stream string) *operation {
	token := r.newToken()
	return newOperation(m, stream, kindWrite, token, "XADD", stream, "*", "token", token)
}

func newRangeRead(m model, stream string) *operation {
	return newOperation(m, stream, kindRange, "", "XRANGE", stream, "-", "+")
}

func newLengthRead(stream string) *operation {
	return newOperation(streamModel, stream, kindRead, "", "XLEN", stream)
}

func (w *shardWorkload) key(suffix ...any) string { return "{" + w.name + "}" + fmt.Sprint(suffix...) }

func (w *shardWorkload) newGet(m model, suffix ...any) *operation {
	return newOperation(m, w.key(suffix...), kindRead, "", "GET", w.key(suffix...))
}

func (w *shardWorkload) newSnapshotRead() *operation {
	words := []string{"MGET", w.key("version")}
	for index := range accountCount {
		words = append(words, w.key("account", index))
	}
	return newOperation(streamModel, w.key("ledger"), kindSnapshot, "", words...)
}

func (w *shardWorkload) newExpiryRead(first, count int64) *operation {
	words := []string{"MGET"}
	for index := range count {
		words = append(words, w.key("expiry", first+index))
	}
	return newOperation(expiryModel, w.key("expiry"), kindRead, "", words...)
}

// newHotReads returns a read of each frequently written object.
func (w *shardWorkload) newHotReads() []*operation {
	blockRead := w.newSnapshotRead()
	accounts := append([]string{"MGET"}, blockRead.Commands[0][2:]...)
	blockRead.Commands = wrapInBlock([]string{"XLEN", w.key("ledger")}, accounts)
	return []*operation{
		w.newGet(registerModel, "register"),
		w.newGet(counterModel, "counter"),
		newOperation(registerModel, w.key("pair"), kindRead, "", "MGET", w.key("pair"), w.key("pair-copy")),
		newOperation(registerModel, w.key("hash"), kindRead, "", "HMGET", w.key("hash"), "a", "b"),
		newLengthRead(w.key("events")),
		w.newSnapshotRead(),
		blockRead,
	}
}

func (w *shardWorkload) readObject(random *rand.Rand, n *node) {
	const batchSize = 8
	var o *operation
	switch random.IntN(8) {
	case 0:
		o = w.newGet(registerModel, "cold", random.IntN(coldRegisterCount))
	case 1:
		o = w.newExpiryRead(max(0, w.expiryCount.Load()-batchSize+1), batchSize)
	case 2:
		o = w.newExpiryRead(random.Int64N(w.expiryCount.Load()+1), batchSize)
	default:
		o = choose(random, w.newHotReads())
	}
	if w.execute(n, o) && o.Object == w.key("register") {
		w.lastValue.Store(o.Values[0])
	}
}

// writeObject writes in a random region, and then reads the same object in a region that should hold a lease.
func (w *shardWorkload) writeObject(random *rand.Rand) {
	n, token := choose(random, w.nodes), w.newToken()
	var o *operation
	switch random.IntN(8) {
	case 0:
		o = newOperation(counterModel, w.key("counter"), kindWrite, token, "INCR", w.key("counter"))
	case 1:
		o = newOperation(registerModel, w.key("pair"), kindWrite, token, "MSET", w.key("pair"), token, w.key("pair-copy"), token)
	case 2:
		o = newOperation(registerModel, w.key("hash"), kindWrite, token, "HSET", w.key("hash"), "a", token, "b", token)
	case 3:
		o = w.newAppend(streamModel, w.key("events"))
	case 4:
		o = w.newColdWrite(random.IntN(coldRegisterCount))
	default:
		o = w.newRegisterWrite(random, token)
	}
	if !w.execute(n, o) {
		return
	}
	for _, read := range w.newHotReads() {
		if read.Object == o.Object {
			w.execute(w.chooseNodeIn(random, choose(random, w.pinnedRegions.Load().([]string))), read)
		}
	}
}

func (w *shardWorkload) newColdWrite(index int) *operation {
	var padding strings.Builder
	for range paddingRepeatCount {
		padding.WriteString(cryptorand.Text())
	}
	key, token := w.key("cold", index), w.newToken()
	return newOperation(registerModel, key, kindWrite, token, "MSET", key, token, w.key("padding", index), padding.String())
}

func (w *shardWorkload) newRegisterWrite(random *rand.Rand, token string) *operation {
	key := w.key("register")
	o := newOperation(registerModel, key, kindWrite, token, "SET", key, token)
	o.Expected, _ = w.lastValue.Load().(string)
	switch variant := random.IntN(4); {
	case variant == 0:
		o.Kind, o.Commands[0] = kindSwap, append(o.Commands[0], "GET")
	case variant == 1 && o.Expected != "":
		o.Kind, o.Commands[0] = kindSwapIf, append(o.Commands[0], "IFEQ", o.Expected, "GET")
	case variant == 2 && o.Expected != "":
		o.Kind, o.Commands = kindCompare, wrapInBlock([]string{"REQUIRE", key, "EQ", o.Expected}, o.Commands[0])
	}
	return o
}

func (w *shardWorkload) updateWithWatch(random *rand.Rand) {
	s := w.openSession(choose(random, w.nodes))
	defer s.release()
	read := w.newGet(registerModel, "register")
	read.Commands = append([][]string{{"WATCH", read.Object}}, read.Commands...)
	s.execute(read)
	if read.Outcome != succeeded {
		s.disconnect()
		return
	}
	token := w.newToken()
	s.execute(&operation{Model: registerModel, Object: read.Object, Kind: kindCompare, Token: token, Expected: read.Values[0],
		Commands: wrapInBlock([]string{"SET", read.Object, token})})
}

// transferOnce sends one block with a ONCE token to random regions: concurrently, after an abandoned attempt, until
// an attempt succeeds, and sometimes again much later.
func (w *shardWorkload) transferOnce(random *rand.Rand) {
	from, to, amount := random.IntN(accountCount), random.IntN(accountCount), 1+random.IntN(99)
	token := fmt.Sprintf(transferTokenFormat, w.serial.Add(1), from, to, amount)
	newAttempt := func() *operation {
		return &operation{Model: streamModel, Object: w.key("ledger"), Kind: kindTransfer, Token: token, Commands: wrapInBlock(
			[]string{"ONCE", w.key("ledger"), token},
			[]string{"XADD", w.key("ledger"), "*", "token", token},
			[]string{"DECRBY", w.key("account", from), strconv.Itoa(amount)},
			[]string{"INCRBY", w.key("account", to), strconv.Itoa(amount)},
			[]string{"INCR", w.key("version")},
			w.newSnapshotRead().Commands[0])}
	}
	var concurrent sync.WaitGroup
	defer concurrent.Wait()
	switch n := choose(random, w.nodes); random.IntN(4) {
	case 0:
		concurrent.Go(func() { w.execute(n, newAttempt()) })
	case 1:
		w.openSession(n).abandon(newAttempt(), chooseDuration(random, 0, 200*time.Millisecond))
	}
	for attemptCount := 1; !w.execute(choose(random, w.nodes), newAttempt()) && attemptCount < 4; attemptCount++ {
		time.Sleep(50 * time.Millisecond)
	}
	if random.IntN(5) == 0 && w.sleep(chooseDuration(random, 0, 30*time.Second)) {
		w.execute(choose(random, w.nodes), newAttempt())
	}
}

func (w *shardWorkload) sendPipeline(random *rand.Rand) {
	operations, pipeline := make([]*operation, 2+random.IntN(8)), w.serial.Add(1)
	for index := range operations {
		operations[index] = newLengthRead(w.key("events"))
		if random.IntN(2) == 0 {
			operations[index] = w.newAppend(streamModel, w.key("events"))
		}
		operations[index].Pipeline = pipeline
	}
	w.execute(choose(random, w.nodes), operations...)
}

// tailStream follows a stream as one session that sometimes changes its region.
func (w *shardWorkload) tailStream(random *rand.Rand, stream string) {
	cursor, n := "0-0", choose(random, w.nodes)
	for w.sleep(10 * time.Millisecond) {
		o := newOperation(streamModel, stream, kindTail, "", "XREAD", "BLOCK", "1500", "STREAMS", stream, cursor)
		o.Expected = cursor
		if !w.execute(n, o) || random.IntN(10) == 0 {
			n = choose(random, w.nodes)
		}
		if o.Outcome == succeeded && len(o.Values) > 3 {
			cursor = o.Values[len(o.Values)-3]
		}
	}
}

// writeShortLivedKey creates a key that expires, or that it deletes later.
func (w *shardWorkload) writeShortLivedKey(random *rand.Rand) {
	key := w.key("expiry", w.expiryCount.Add(1))
	lifetime := chooseDuration(random, 200*time.Millisecond, 6*time.Second).Truncate(time.Millisecond)
	o := newOperation(expiryModel, w.key("expiry"), kindWrite, key, "SET", key, key)
	if random.IntN(3) > 0 {
		o.TTL, o.Commands[0] = lifetime, append(o.Commands[0], "PX", fmt.Sprint(lifetime.Milliseconds()))
	}
	if w.execute(choose(random, w.nodes), o) && o.TTL == 0 && w.sleep(lifetime) {
		w.execute(choose(random, w.nodes), newOperation(expiryModel, w.key("expiry"), kindDelete, key, "DEL", key))
	}
}

// moveShard pins the shard to random regions, often before the previous move has finished.
func (w *shardWorkload) moveShard(random *rand.Rand) {
	live := w.shuffleLiveRegions(random)
	w.pinShard(random, live[:choose(random, []int{1, 2, 3, 4, len(live), len(live)})])
}

// pinShard makes the first of pinned the leader and the others readers, or sometimes unpins the shard.
func (w *shardWorkload) pinShard(random *rand.Rand, pinned []string) {
	arguments := []string{"shard", "pin", w.name, "--leader", pinned[0], "--readers", strings.Join(pinned[1:], ",")}
	if random.IntN(10) == 0 {
		arguments = []string{"shard", "unpin", w.name}
	}
	if _, err := w.runAdminCommand(choose(random, w.nodes), arguments...); err == nil {
		w.pinnedRegions.Store(pinned)
		w.pinCount.Add(1)
	}
}

func (w *shardWorkload) startClients() {
	w.pinnedRegions.Store(regions)
	for _, region := range regions {
		// A lease holder answers at once, so it receives most of these reads.
		w.repeat(15*time.Millisecond, 250*time.Millisecond, func(random *rand.Rand) { w.readObject(random, w.chooseNodeIn(random, region)) })
	}
	for range 3 {
		w.repeat(80*time.Millisecond, 600*time.Millisecond, w.writeObject)
	}
	w.repeat(100*time.Millisecond, 400*time.Millisecond, w.transferOnce)
	w.repeat(300*time.Millisecond, time.Second, w.updateWithWatch)
	w.repeat(300*time.Millisecond, time.Second, w.sendPipeline)
	w.repeat(300*time.Millisecond, 200*time.Millisecond, w.writeShortLivedKey)
	w.repeat(*moveInterval, time.Second, w.moveShard)
	w.repeat(30*time.Second, never, w.restrictShard)
	for _, stream := range []string{w.key("events"), w.key("ledger")} {
		random := w.newRandom()
		w.clients.Go(func() { w.tailStream(random, stream) })
	}
}
