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
	"sunkv/internal/testing/recordedlog"
)

func TestSortedSetWithLongMembersMatchesModel(t *testing.T) {
	t.Parallel()
	// Most members share their first spec.MaxKeyBytes and their score, so that only their records decide their order.
	prefixes := []string{"", strings.Repeat("p", spec.MaxKeyBytes-2), strings.Repeat("p", spec.MaxKeyBytes), strings.Repeat("p", referenceBytes-2), strings.Repeat("q", 3000)}
	for _, nameCount := range []int{1, 100} {
		h, random, scores := newHarness(t), rand.New(rand.NewPCG(1, 0)), make(map[string]int)
		for step := range 3000 {
			name := fmt.Sprint(prefixes[random.IntN(len(prefixes))], random.IntN(nameCount))
			if _, exists := scores[name]; random.IntN(3) == 0 {
				h.expect("ZREM z "+name, map[bool]string{false: ":0", true: ":1"}[exists])
				delete(scores, name)
			} else {
				scores[name] = random.IntN(8) / 7
				h.measureCost(fmt.Sprint("ZADD z ", scores[name], " ", name))
			}
			if step%50 != 49 || len(scores) == 0 {
				continue
			}
			names := slices.SortedFunc(maps.Keys(scores), func(a, b string) int { return cmp.Or(scores[a]-scores[b], strings.Compare(a, b)) })
			rank := random.IntN(len(names))
			h.expect("ZRANGE z 0 -1", fmt.Sprintf("%q", names))
			h.expect("ZRANK z "+names[rank], fmt.Sprint(":", rank))
			h.expect("ZSCORE z "+names[rank], fmt.Sprintf(`"%d"`, scores[names[rank]]))
			h.expect("ZINTERSTORE copy 2 z z WEIGHTS 0 0", fmt.Sprint(":", len(names)))
			byName := slices.Sorted(maps.Keys(scores))
			index, _ := slices.BinarySearch(byName, name)
			h.expect("ZLEXCOUNT copy - ("+name, fmt.Sprint(":", index))
			if scanned := h.scanMembers("z"); !slices.Equal(scanned, byName) {
				t.Fatalf("ZSCAN returned %d members, expected %d", len(scanned), len(byName))
			}
			end := min(rank+random.IntN(8), len(names)-1)
			h.expect(fmt.Sprint("ZREMRANGEBYRANK z ", rank+1, end), fmt.Sprint(":", end-rank))
			h.expect("ZPOPMIN z", fmt.Sprintf(`[%q "%d"]`, names[0], scores[names[0]]))
			for _, deleted := range append(names[rank+1:end+1], names[0]) {
				delete(scores, deleted)
			}
		}
		h.call("DEL z copy")
		h.finishMaintenance()
		h.expectNoRecords()
	}
}

func TestVersion5RefusesLongMembersAndChangesNothing(t *testing.T) {
	log, payload := recordedlog.NewLog(Machine{}, 5), newHarness(t).encode("ZADD z 1 new 1 "+strings.Repeat("p", spec.MaxKeyBytes+1)).Payload
	reply := log.Append(recordedlog.Entry{StartsShard: true, TimestampMs: startTimestampMs, Payload: payload})
	if !strings.HasPrefix(string(reply), "-ERR member of 1025 bytes exceeds the limit of 1024") || log.Shard.Cost.Writes > 0 {
		t.Errorf("ZADD returned %q after %d writes", reply, log.Shard.Cost.Writes)
	}
}

// scanMembers returns the sorted results of a whole ZSCAN.
func (h *harness) scanMembers(key string) (names []string) {
	for cursor := ""; cursor != "0"; {
		page := h.call("ZSCAN %s %s NOSCORES COUNT 50", key, cmp.Or(cursor, "0"))
		cursor = page.Elements[0].Text
		for _, member := range page.Elements[1].Elements {
			names = append(names, member.Text)
		}
	}
	return slices.Sorted(slices.Values(names))
}

func TestLargestMembersCostOnlyTheCommandsThatUseThem(t *testing.T) {
	h, padding := newHarness(t), strings.Repeat("a", spec.MaxValueBytes-100)
	for index := range 20 {
		h.expect(fmt.Sprintf("ZADD z %d %s%[1]d", index, padding), ":1")
	}
	h.expect("ZADD z -1 small; ZCARD z; ZCOUNT z 3 5; ZRANGE z 0 0; ZREM z small", `[:1 :21 :3 ["small"] :1]`)
	h.expect("ZSCAN z 0 MATCH *"+strings.Repeat("a", 200)+"b", "-ERR request reads and writes more...")
	h.expect("ZRANGE z 0 -1", "-ERR request reads and writes more...")
	h.expect("ZPOPMAX z 3", "-"+errReplyTooLarge.Error())
	h.expect("ZPOPMAX z", fmt.Sprintf(`["%s19" "19"]`, padding))
}
