package command

import "sunkv/internal/kv"

var _ kv.WakeLister = Machine{}

// ListWokenKeys implements kv.WakeLister. Maintenance has none, since it only deletes.
func (Machine) ListWokenKeys(payload []byte) (hashes []uint64) {
	containsCommand(payload, func(spec *Spec, arguments [][]byte) bool {
		if spec.Write {
			keys, step, _ := spec.FindKeys(append([][]byte{nil}, arguments...))
			for index := 0; index < len(keys); index += step {
				hashes = append(hashes, kv.HashKey(keys[index]))
			}
		}
		return false
	})
	return hashes
}
