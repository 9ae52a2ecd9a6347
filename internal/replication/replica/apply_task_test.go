package replica

import (
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
	"sunkv/internal/storage/memstore"
)

// amplifyingMachine writes valueBytes and returns resultBytes for each entry.
type amplifyingMachine struct {
	kv.StateMachine
	valueBytes, resultBytes int
}

func (m amplifyingMachine) Apply(txn kv.Txn, _ []byte) []byte {
	txn.Put([]byte("key"), make([]byte, m.valueBytes))
	return make([]byte, m.resultBytes)
}

func TestApplyTaskReportsEachEntryAndStopsAtItsLimits(t *testing.T) {
	const entryCount = 100
	for name, test := range map[string]struct {
		machine                     amplifyingMachine
		allowedCount, expectedCount int
	}{
		"small entries": {amplifyingMachine{}, entryCount + 1, entryCount},
		"interrupted":   {amplifyingMachine{}, 7, 7},
		"large values":  {amplifyingMachine{valueBytes: maxTaskOutputBytes / 4}, entryCount, 4},
		"large results": {amplifyingMachine{resultBytes: maxTaskOutputBytes / 4}, entryCount, 4},
	} {
		task := &ApplyTask{state: &shard.State{Config: &shard.Config{Id: 1}}}
		for index := range uint64(entryCount) {
			task.entries = append(task.entries, &entry{index: index + 1, command: Command{Write: &shard.Write{}}})
		}
		reportCount := 0
		err := task.Run(memstore.New().NewIndexedBatch(), test.machine, func() bool {
			reportCount++
			return reportCount < test.allowedCount
		})
		if err != nil || reportCount != test.expectedCount || len(task.entries) != reportCount || task.state.Index != uint64(reportCount) {
			t.Errorf("%s: %d reports, %d entries, index %d and error %v, expected %d entries",
				name, reportCount, len(task.entries), task.state.Index, err, test.expectedCount)
		}
	}
}
