package command

import "sunkv/internal/kv"

var _ kv.WakeLister = Machine{}

// ListWokenKeys implements kv.WakeLister. Maintenance has none, since it only deletes.
func (Machine) ListWokenKeys(payload []byte) (woken kv.Keys) {
	woken.All = containsCommand(payload, func(spec *Spec, arguments [][]byte) bool {
		if spec.Write {
			keys, step, _ := spec.FindKeys(append([][]byte{nil}, arguments...))
			for index := 0; index < len(keys); index += step {
				woken.Hashes = append(woken.Hashes, kv.HashKey(keys[index]))
			}
		}
		return spec.mayChangeAnyKey(arguments)
	})
	return woken
}
