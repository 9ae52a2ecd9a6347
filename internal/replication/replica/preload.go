package replica

import "sunkv/internal/platform/cpucache"

// Preload brings what every event reads of replicas into the CPU's cache. Each loop follows one level of pointers, so that
// the misses of all replicas overlap.
func Preload(replicas []*Replica) {
	var loader cpucache.Loader
	for _, r := range replicas {
		loader += cpucache.Load(r)
	}
	for _, r := range replicas {
		loader += cpucache.Load(r.state) + cpucache.Load(r.leadership) + cpucache.Load(r.requests)
	}
	loader.Finish()
}
