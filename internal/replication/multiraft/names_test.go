package multiraft

import (
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
)

func TestNameTableMatchesAMap(t *testing.T) {
	var table nameTable
	permanent := &group{name: "permanent"}
	table.Store(permanent.name, permanent)
	var isDone atomic.Bool
	var reader sync.WaitGroup
	reader.Go(func() {
		for !isDone.Load() {
			if table.Load(permanent.name) != permanent {
				t.Error("a concurrent lookup missed a name that was never deleted")
				return
			}
		}
	})
	defer reader.Wait()
	defer isDone.Store(true)

	const nameCount = 300
	expected, random := make(map[string]*group), rand.New(rand.NewPCG(1, 2))
	for step := range 100_000 {
		switch name := strconv.Itoa(random.IntN(nameCount)); random.IntN(4) {
		case 0:
			expected[name] = &group{name: name}
			table.Store(name, expected[name])
		case 1:
			table.CompareAndDelete(name, expected[name])
			delete(expected, name)
		case 2:
			table.CompareAndDelete(name, &group{name: name})
		default:
			if found := table.Load(name); found != expected[name] {
				t.Fatalf("step %d: name %s has the group %p, expected %p", step, name, found, expected[name])
			}
		}
	}
	if slotCount := len(table.loadSlots()); slotCount > 4*nameCount {
		t.Errorf("%d names take %d slots", nameCount, slotCount)
	}
}
