package command

import (
	"strconv"
	"strings"
	"testing"
)

func TestDBSizeCountsTheLiveKeysOfOneShard(t *testing.T) {
	h := newHarness(t)
	h.call("SET {a}k v; SET {a}expiring v PX 10; HSETEX {a}hash PX 10 FIELDS 1 f v; XADD {a}log 1 f v")
	h.execute(h.encode("WATCH {a}missing"))
	h.expect("DBSIZE SHARD a", ":4")
	h.now += 20
	h.expect("DBSIZE SHARD a", ":2")
	if named, bare := h.encode("DBSIZE SHARD a"), h.encode("DBSIZE"); named.Shard != "a" || bare.Shard != "default" || !bare.Keys.All {
		t.Errorf("the requests are %+v and %+v", named, bare)
	}
	if _, err := encodeRequest("DBSIZE a"); err == nil {
		t.Error("DBSIZE accepted an unknown option")
	}
}

func TestMemoryUsageFollowsTheSizeOfEachType(t *testing.T) {
	const elementCount, elementBytes = 600, 500
	for _, format := range []string{"APPEND {a}k %d%s", "HSET {a}k %d %s", "HSETEX {a}k EX 99 FIELDS 1 %d %s", "SADD {a}k %d%s", "ZADD {a}k 1 %d%s", "XADD {a}k * %d %s"} {
		h := newHarness(t)
		h.expect("MEMORY USAGE {a}k", "$nil")
		for index := range elementCount {
			h.call(format, index, strings.Repeat("v", elementBytes))
		}
		for _, options := range []string{"", "SAMPLES 0"} {
			reply := h.call("MEMORY USAGE {a}k %s", options)
			if sizeBytes, _ := strconv.Atoi(reply.Text); sizeBytes < elementCount*elementBytes || sizeBytes > 2.2*elementCount*elementBytes {
				t.Errorf("MEMORY USAGE %s returned %s after %d times %q", options, reply, elementCount, format)
			}
		}
	}
}
