package blackbox

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"
)

// collectionType holds command templates, separated by commas. A repeated template is chosen more often.
type collectionType struct{ name, writes, reads string }

// collectionTypes have few elements, so that a write often changes one that it does not name, or none that is read.
var collectionTypes = []collectionType{
	{
		"stream",
		strings.Repeat("XADD $key $next-0 id $next,XADD $key MAXLEN $small $next-0 id $next,XADD $key $next-0 id $next,", 3) +
			"XTRIM $key MAXLEN $small,XTRIM $key MINID $recent,XDEL $key $recent-0,DEL $key",
		"XRANGE $key 1 $recent COUNT $small,XRANGE $key $recent 999999 COUNT $small,XREVRANGE $key $recent 1 COUNT $small," +
			"XREVRANGE $key 999999 1 COUNT $small,XRANGE $key 1 999999 COUNT 1,XLEN $key",
	},
	{
		"fields",
		strings.Repeat("HSET $key $small $next,HINCRBY $key $small 1,", 3) +
			"HDEL $key $small,HGETDEL $key FIELDS 1 $small,HPEXPIREAT $key 1 FIELDS 1 $small,PEXPIREAT $key 1",
		"HGET $key $small,HGET $key $small,HEXISTS $key $small,HLEN $key,EXISTS $key",
	},
	{
		"set",
		strings.Repeat("SADD $key $small,", 6) + "SREM $key $small,SMOVE $key $key-moved $small,SINTERSTORE $key $key-missing",
		"SISMEMBER $key $small,SISMEMBER $key $small,SCARD $key,EXISTS $key",
	},
	{
		"sorted",
		strings.Repeat("ZADD $key $small $small,ZINCRBY $key $small $small,", 3) +
			"ZREM $key $small,ZPOPMIN $key,ZREMRANGEBYRANK $key 0 1,ZREMRANGEBYSCORE $key $small $small",
		"ZSCORE $key $small,ZSCORE $key $small,ZRANK $key $small,ZRANGE $key 0 $small,ZCARD $key",
	},
}

func expandTemplate(random *rand.Rand, templates, key string, nextID int) []string {
	return strings.Fields(os.Expand(choose(random, strings.Split(templates, ",")), func(name string) string {
		return fmt.Sprint(map[string]any{"key": key, "next": nextID, "small": 1 + random.IntN(5), "recent": max(1, nextID-random.IntN(7))}[name])
	}))
}

// writeCollection writes a new key until an outcome is unknown. All regions read it during and after each write.
func (w *shardWorkload) writeCollection(random *rand.Rand, keyType collectionType) {
	key, nextID := w.key(keyType.name, w.newToken()), 0
	startReads := func(maxDelay time.Duration) {
		for _, region := range regions {
			n, delay := w.chooseNodeIn(random, region), chooseDuration(random, 0, maxDelay)
			read := newOperation(collectionModel, key, kindRead, "", expandTemplate(random, keyType.reads, key, nextID)...)
			w.clients.Go(func() {
				time.Sleep(delay)
				w.execute(n, read)
			})
		}
	}
	newCommand := func() []string {
		nextID++
		return expandTemplate(random, keyType.writes, key, nextID)
	}
	for w.sleep(100 * time.Millisecond) {
		o := newOperation(collectionModel, key, kindWrite, w.newToken(), newCommand()...)
		if random.IntN(4) == 0 {
			o.Commands = wrapInBlock(o.Commands[0], newCommand(), newCommand())
		}
		startReads(300 * time.Millisecond)
		// A reply from the leader's region arrives before the other holders learn of the commit.
		if w.execute(w.chooseNodeIn(random, w.pinnedRegions.Load().([]string)[0]), o) {
			startReads(time.Microsecond)
		} else if o.mayHaveApplied() {
			return
		}
	}
}

func (r *run) startCollectionClients() {
	for _, w := range r.workloads {
		for _, keyType := range collectionTypes {
			w.repeat(10*time.Millisecond, never, func(random *rand.Rand) { w.writeCollection(random, keyType) })
		}
	}
}
