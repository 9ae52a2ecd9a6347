package command

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"sunkv/internal/redis/spec"
)

// fillList appends the elements e0, e1 and so on to the list l.
func (h *harness) fillList(elementCount int) {
	for start := 0; start < elementCount; start += 50_000 {
		var text strings.Builder
		for index := start; index < min(start+50_000, elementCount); index++ {
			fmt.Fprint(&text, " e", index)
		}
		h.call("RPUSH l%s", text.String())
	}
	h.expect("LLEN l", fmt.Sprint(":", elementCount))
}

func TestListMatchesSliceAndLeaksNoRecords(t *testing.T) {
	for seed := range uint64(4) {
		h, random := newHarness(t), rand.New(rand.NewPCG(seed, 0))
		drawValue := func() string {
			return fmt.Sprintf("%0*d", []int{1, 1, maxInlineElementBytes, maxInlineElementBytes + 1}[random.IntN(4)], random.IntN(300))
		}
		var model []string
		for step := range 600 {
			value, index, count := drawValue(), random.IntN(max(len(model), 1)), 1+random.IntN(1<<random.IntN(13))
			switch operation := random.IntN(10); {
			case operation < 3 || len(model) == 0:
				values := make([]string, count)
				for index := range values {
					values[index] = drawValue()
				}
				h.call("%cPUSH l %s", "LR"[step%2], strings.Join(values, " "))
				if step%2 == 0 {
					slices.Reverse(values)
				}
				model = slices.Insert(model, step%2*len(model), values...)
			case operation == 3:
				h.call("LPOP l %d", count)
				model = model[min(count, len(model)):]
			case operation == 4:
				h.call("RPOP l %d", count)
				model = model[:max(len(model)-count, 0)]
			case operation == 5:
				h.expect(fmt.Sprintf("LINDEX l %d; LSET l %[1]d %s", index, value), fmt.Sprintf("[%q +OK]", model[index]))
				model[index] = value
			case operation == 6:
				h.call("LINSERT l AFTER %s %s", model[index], value)
				model = slices.Insert(model, slices.Index(model, model[index])+1, value)
			case operation == 7:
				h.call("LREM l 0 %s", value)
				model = slices.DeleteFunc(model, func(element string) bool { return element == value })
			case operation == 8:
				count = min(count, len(model)) / 3
				h.call("LTRIM l %d %d", count, -count-1)
				model = model[count : len(model)-count]
			default:
				h.call("LMOVE l l LEFT RIGHT")
				model = append(model[1:], model[0])
			}
			if step%10 == 9 {
				h.expect("LRANGE l 0 -1", fmt.Sprintf("%q", model))
			}
		}
		h.call("RPUSH l last; LPOP l %d", len(model))
		h.finishMaintenance()
		if len(h.listRecords()) != 1 {
			t.Fatalf("seed %d: a list of one element has %d records", seed, len(h.listRecords()))
		}
	}
}

func TestListCost(t *testing.T) {
	h := newHarness(t)
	if cost := h.measureCost("LPOP l; RPOP l 2; LMPOP 1 l LEFT; RPOPLPUSH l m; LTRIM l 0 1; LPUSHX l v"); cost.Writes != 0 {
		t.Errorf("commands on a missing list cost %+v", cost)
	}
	h.fillList(200_000)
	if cost := h.measureCost("LTRIM l 0 -1; LPOP l 0; LREM l 0 missing"); cost.Writes != 0 {
		t.Errorf("commands that delete nothing cost %+v", cost)
	}
	for _, text := range []string{"LPUSH l v", "RPOP l", "RPUSH l v", "LPOP l"} {
		const commandCount = 2000
		accessCount := 0
		for range commandCount {
			cost := h.measureCost(text)
			accessCount += cost.Gets + cost.Writes + cost.Scanned
		}
		if mean := float64(accessCount) / commandCount; mean > 2.25 {
			t.Errorf("%s accesses %.2f records on average, expected at most 2.25", text, mean)
		}
	}
	for _, text := range []string{"LSET l 90000 v", "LINSERT l BEFORE e100000 v", "LREM l 1 e100000", "LTRIM l 100001 100100"} {
		if cost := h.measureCost(text); cost.Writes > 8 {
			t.Errorf("%s costs %+v, expected at most 8 writes", text, cost)
		}
	}
	h.finishMaintenance()
	h.expect("LLEN l; LINDEX l 0; LINDEX l 50; PEXPIRE l 5", `[:100 "e100001" "e100051" :1]`)
	h.finishMaintenance()
	h.expectNoRecords()
}

func TestListCommandPastLimitChangesNothing(t *testing.T) {
	h, value := newHarness(t), strings.Repeat("x", largeValueBytes)
	for range 70 {
		h.call("RPUSH large %s", value)
		h.call("RPUSH equal%s", strings.Repeat(" v", 2000))
	}
	for text, expected := range map[string]error{
		"LPOP large 9": errReplyTooLarge, "LREM large 0 " + value: errTooMuchWork, "LPOS large " + value + " RANK 70": errTooMuchWork, "LREM equal 0 v": errTooMuchWork,
	} {
		h.shard.Cost.Writes = 0
		h.expect(text, "-"+expected.Error())
		if h.shard.Cost.Writes != 0 {
			t.Errorf("%.20s failed after %d writes", text, h.shard.Cost.Writes)
		}
	}
	if usageBytes, _ := spec.ParseInteger([]byte(h.call("MEMORY USAGE large").Text)); usageBytes/largeValueBytes != 70 {
		t.Errorf("MEMORY USAGE returned %d for 70 MiB", usageBytes)
	}
}

func BenchmarkList(b *testing.B) {
	for _, elementCount := range []int{1000, 1_000_000, 10_000_000} {
		h, middle := newHarness(b), min(elementCount/2, 1_000_000)
		h.fillList(elementCount)
		for _, text := range []string{
			fmt.Sprint("LINDEX l ", elementCount/2), fmt.Sprintf("LPOS l e%d", middle), "LPUSH l element; RPOP l", "RPUSH l element; LPOP l",
		} {
			b.Run(fmt.Sprint(elementCount, " ", text), func(b *testing.B) {
				h.measureCost(text)
				for request := h.encode(text); b.Loop(); {
					h.execute(request)
				}
				b.ReportMetric(float64(h.shard.Cost.Gets)/float64(b.N+1), "lookups/op")
				b.ReportMetric(float64(h.shard.Cost.Writes)/float64(b.N+1), "writes/op")
			})
		}
	}
}
