package loadgen

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
)

// AppendRandomBytes appends length incompressible bytes that depend only on key and version.
func AppendRandomBytes(buffer []byte, key, version uint64, length int) []byte {
	end, source := len(buffer)+length, rand.NewPCG(key, version)
	for buffer = slices.Grow(buffer, length); len(buffer) < end; {
		buffer = binary.LittleEndian.AppendUint64(buffer, source.Uint64())
	}
	return buffer[:end]
}

// ZipfTable holds the cumulative weights of ranks. Unlike rand.Zipf, it supports exponents of 1 and below.
type ZipfTable []float64

// AddRank appends an element with the weight of rank, which counts from 0.
func (t *ZipfTable) AddRank(rank int, exponent float64) {
	total := math.Pow(float64(rank+1), -exponent)
	if len(*t) > 0 {
		total += (*t)[len(*t)-1]
	}
	*t = append(*t, total)
}

// DrawIndex returns the index of one of the first count elements.
func (t ZipfTable) DrawIndex(random *rand.Rand, count int) uint32 {
	index, _ := slices.BinarySearch(t[:count], random.Float64()*t[count-1])
	return uint32(index)
}
