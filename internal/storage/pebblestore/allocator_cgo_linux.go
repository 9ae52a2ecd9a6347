package pebblestore

/*
#include <malloc.h>

static void set_mmap_threshold(int threshold_bytes) {
#ifdef M_MMAP_THRESHOLD
	mallopt(M_MMAP_THRESHOLD, threshold_bytes);
#endif
}
*/
import "C"

// mmapThresholdBytes is the size from which a freed block returns to the operating system at once.
const mmapThresholdBytes = 256 << 10

// With cgo, Pebble allocates its blocks with malloc. By default glibc raises its threshold to the largest freed block, and
// the arena of each thread then keeps several blocks of megabytes, which no budget counts.
func init() { C.set_mmap_threshold(mmapThresholdBytes) }
