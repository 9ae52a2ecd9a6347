package command

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"sunkv/internal/redis/spec"
)

// addNumbered sends prefix with format expanded for each index below count, 1,000 indexes per command.
func (h *harness) addNumbered(prefix, format string, count int) {
	h.t.Helper()
	for start := 0; start < count; start += 1000 {
		text := []byte(prefix)
		for index := start; index < min(start+1000, count); index++ {
			text = fmt.Appendf(text, " "+format, index)
		}
		h.measureCost(string(text))
	}
}

func TestSortedSetMatchesModel(t *testing.T) {
	t.Parallel()
	// Long names make nodes small, and the tree deep.
	for _, paddingBytes := range []int{0, 300} {
		h, random, scores := newHarness(t), rand.New(rand.NewPCG(1, 0)), make(map[string]int)
		for step := range 8000 {
			name := fmt.Sprint(random.IntN(2500), strings.Repeat("p", paddingBytes))
			if random.IntN(4) == 0 {
				h.call("ZREM z %s", name)
				delete(scores, name)
			} else {
				increment := random.IntN(200) - 100
				scores[name] += increment
				h.expect(fmt.Sprint("ZINCRBY z ", increment, " ", name), fmt.Sprintf(`"%d"`, scores[name]))
			}
			if step%100 != 99 {
				continue
			}
			names := slices.SortedFunc(maps.Keys(scores), func(a, b string) int { return cmp.Or(scores[a]-scores[b], strings.Compare(a, b)) })
			rank := random.IntN(len(names))
			h.expect("ZRANGE z 0 -1", fmt.Sprintf("%q", names))
			h.expect("ZRANK z "+names[rank], fmt.Sprint(":", rank))
			end := min(rank+1+random.IntN(40), len(names))
			if step%4000 == 3999 {
				rank, end = 1, len(names)-1
			}
			h.expect(fmt.Sprint("ZREMRANGEBYRANK z ", rank, end-1), fmt.Sprint(":", end-rank))
			for _, deleted := range names[rank:end] {
				delete(scores, deleted)
			}
		}
		if recordCount := len(h.listRecords()); recordCount > 15 {
			t.Errorf("two members have %d records, expected at most 15", recordCount)
		}
		h.call("ZPOPMAX z 2")
		h.finishMaintenance()
		h.expectNoRecords()
	}
}

func TestCostOfLargeCollections(t *testing.T) {
	t.Parallel()
	const memberCount = 100_000
	h := newHarness(t)
	h.addNumbered("ZADD z", "%[1]d m%[1]d", memberCount)
	h.addNumbered("SADD s", "m%d", memberCount)
	h.addNumbered("HSETEX h PX 1000 FIELDS 1000", "m%d v", memberCount)
	h.expect("SADD small m5 other; HSET h kept v", "[:2 :1]")
	h.now += 1000
	for _, text := range []string{
		"ZRANK z m77777", "ZRANGE z 50000 50010", "ZRANGE z +inf 0 BYSCORE REV LIMIT 60000 10", "ZCOUNT z 10 90000", "ZINCRBY z 50000 m1", "ZPOPMIN z 3",
		"ZREMRANGEBYSCORE z 500 505", "ZSCAN z 0", "ZINTER 2 z small", "SINTER s small", "SDIFF small s", "SPOP s", "SRANDMEMBER s -5", "SCARD s",
		"HLEN h", "HGET h m99999", "RENAME h renamed", "ZREMRANGEBYRANK z 0 -1", "PEXPIRE s 0",
	} {
		if cost := h.measureCost(text); cost.Gets > 64 || cost.Writes > 100 || cost.Scanned > 100 {
			t.Errorf("%s has the cost %+v", text, cost)
		}
	}
	h.expect("HGETALL renamed", `["kept" "v"]`)
	if cost := h.finishMaintenance(); cost.Writes > 3*maintenanceGarbageCount {
		t.Errorf("a maintenance entry has the cost %+v", cost)
	}
	h.expect("HDEL renamed kept; DEL small", "[:1 :1]")
	h.expectNoRecords()
}

func TestCollectionCommandsPastTheWorkLimitChangeNothing(t *testing.T) {
	t.Parallel()
	h, padding := newHarness(t), strings.Repeat("p", spec.MaxKeyBytes-10)
	h.addNumbered("ZADD z", "%[1]d %[1]d"+padding, 30_000)
	h.addNumbered("SADD s", "%d"+padding, 30_000)
	scatteredAdditions := []byte("ZADD z")
	for index := range 30_000 {
		scatteredAdditions = fmt.Appendf(scatteredAdditions, " %d new%[1]d", index)
	}
	for _, text := range []string{
		"ZREMRANGEBYRANK z 1 -1", "ZPOPMIN z 29000", "ZUNIONSTORE z 2 z s", "ZINTERSTORE s 1 z", "SUNIONSTORE z s", "SINTER s s s", "SPOP s 29000",
		"SRANDMEMBER s -9000000000", "ZRANGE z 0 -1", "SADD s new 12345678901" + padding, string(scatteredAdditions),
	} {
		writeCount := h.shard.Cost.Writes
		if reply := h.call("%s", text); !strings.Contains(reply.Text, "the limit of") || h.shard.Cost.Writes != writeCount {
			t.Errorf("%.40s returned %.100s after %d writes", text, reply, h.shard.Cost.Writes-writeCount)
		}
	}
}

func TestRandomMembersCoverTheSet(t *testing.T) {
	for _, memberCount := range []int{10, 300} {
		h, isSeen := newHarness(t), make(map[string]bool)
		h.addNumbered("SADD s", "m%d", memberCount)
		for range 30 * memberCount {
			h.now++
			isSeen[h.call("SRANDMEMBER s").Text] = true
		}
		if repeatedCount := len(h.call("SRANDMEMBER s -1000").Elements); len(isSeen) != memberCount || repeatedCount != 1000 {
			t.Fatalf("SRANDMEMBER returned %d of %d members, and %d for the count -1000", len(isSeen), memberCount, repeatedCount)
		}
		for range memberCount / 5 {
			for _, member := range append(h.call("SPOP s 4").Elements, h.call("SPOP s")) {
				delete(isSeen, member.Text)
			}
		}
		h.expect("SPOP s", "$nil")
		if len(isSeen) > 0 {
			t.Errorf("SPOP did not return %v", isSeen)
		}
		h.expectNoRecords()
	}
}
