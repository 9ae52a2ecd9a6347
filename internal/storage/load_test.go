package storage_test

import (
	"strings"
	"testing"

	"sunkv/internal/storage"
	"sunkv/internal/storage/memstore"
)

func TestLoadRecordsCountsEachKeyOnce(t *testing.T) {
	for _, loads := range []string{"abc de", "abcde abcde", "abc cde", "cde abc", "ae bcd", "c abde", "abbcde", "edcba e"} {
		writer := storage.NewShardWriter(memstore.New().NewIndexedBatch(), 1)
		for index, keys := range strings.Fields(loads) {
			writer.SetIndex(uint64(index + 1))
			writer.LoadRecords(func(visit func(key, value []byte)) {
				for _, key := range []byte(keys) {
					visit([]byte{key}, []byte("v"))
				}
			})
		}
		if writer.Err() != nil || writer.ByteDelta() != 10 {
			t.Errorf("the loads %q added %d bytes with the error %v, expected 10 bytes", loads, writer.ByteDelta(), writer.Err())
		}
	}
}
