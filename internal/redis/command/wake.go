package command

import "sunkv/internal/kv"

var _ kv.WakeLister = Machine{}

// ListWokenKeys implements kv.WakeLister. Maintenance has none, since it only deletes.
func (Machine) ListWokenKeys(payload []byte) (woken kv.Keys) {
	containsCommand(payload, func(spec *Spec, arguments [][]byte) bool {
		spec.visitWrittenKeys(arguments, func(hash uint64) { woken.Hashes = append(woken.Hashes, hash) })
		woken.All = woken.All || spec.mayChangeAnyKey(arguments)
		return false
	})
	return woken
}

func (s *Spec) visitWrittenKeys(arguments [][]byte, visit func(hash uint64)) {
	if !s.Write {
		return
	}
	keys, step, _ := s.FindKeys(append([][]byte{nil}, arguments...))
	for index := 0; index < len(keys); index += step {
		visit(kv.HashKey(keys[index]))
	}
}
