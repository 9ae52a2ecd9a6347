package multiraft

import (
	"sunkv/internal/kv"
	"sunkv/internal/replication/liveness"
)

// progressMachine reports every applied write, which tells a slow apply worker from a stalled one.
type progressMachine struct {
	kv.StateMachine
	monitor *liveness.Monitor
}

func (m *progressMachine) Apply(txn kv.Txn, payload []byte) []byte {
	result := m.StateMachine.Apply(txn, payload)
	m.monitor.NoteApplyProgress()
	return result
}
