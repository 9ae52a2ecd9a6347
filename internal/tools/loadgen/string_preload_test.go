package loadgen

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"sunkv/internal/tools/respclient"
)

func TestStringPreloadRepeatsOnlyFailedBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batches []string
		err := StringPreload{
			ShardCount: 2, KeysPerShard: 3, BatchLength: 2, Concurrency: 1,
			AppendPair: func(key, value []byte, shard, index int) ([]byte, []byte) {
				return fmt.Appendf(key, "k%d%d", shard, index), value
			},
			Send: func(_ int, call *respclient.Call) error {
				if batches = append(batches, strings.Join(regexp.MustCompile(`k\d+`).FindAllString(string(call.Request()), -1), " ")); len(batches) == 2 {
					return respclient.ErrNotSent
				}
				return nil
			},
		}.Run(t.Context())
		if expected := []string{"k00 k01", "k10 k11", "k10 k11", "k02", "k12"}; err != nil || !slices.Equal(batches, expected) {
			t.Errorf("sent %q with error %v, expected %q", batches, err, expected)
		}
	})
}
