package cpucache

import "unsafe"

const (
	lineBytes = 64
	// maxSliceBytes bounds what is loaded of a slice. The CPU's own prefetcher follows a longer one.
	maxSliceBytes = 512
	// minRootCount is the number of roots from which enough misses overlap to pay for the traversal.
	minRootCount = 4
)

// region is memory that holds whole elements of a reference.
type region struct {
	start     unsafe.Pointer
	sizeBytes uintptr
	reference *reference
}

// Loader collects roots and loads them. It changes none of them. The zero value is valid.
type Loader struct {
	regions []region
	// sum keeps the compiler from removing the loads.
	sum byte
}

// Queue adds root, which may be nil, to the next Run of loader. Until then, no other goroutine may change a pointer or
// a slice on the plan's paths.
func (p *Plan[T]) Queue(loader *Loader, root *T) {
	if root != nil {
		loader.regions = append(loader.regions, region{unsafe.Pointer(root), p.root.elementBytes, &p.root})
	}
}

var bytesReference reference

// QueueBytes adds the start of data to the next Run.
func (l *Loader) QueueBytes(data []byte) {
	l.regions = append(l.regions, region{unsafe.Pointer(unsafe.SliceData(data)), uintptr(min(len(data), maxSliceBytes)), &bytesReference})
}

// Run loads the queued roots and what their plans reach.
func (l *Loader) Run() {
	if len(l.regions) >= minRootCount {
		l.loadLevels()
	}
	clear(l.regions)
	l.regions = l.regions[:0]
}

func (l *Loader) loadLevels() {
	for loadedCount := 0; loadedCount < len(l.regions); {
		level := l.regions[loadedCount:]
		loadedCount = len(l.regions)
		l.sum += sumLines(level)
		for _, parent := range level {
			for _, child := range parent.reference.children {
				l.regions = child.appendRegions(l.regions, parent)
			}
		}
	}
}

// sumLines reads a byte of each cache line. Its result has no effect, so other goroutines may write those bytes.
//
//go:norace
func sumLines(regions []region) (sum byte) {
	for _, r := range regions {
		for offset := uintptr(0); offset < r.sizeBytes; offset += lineBytes - (uintptr(r.start)+offset)%lineBytes {
			sum += *(*byte)(unsafe.Add(r.start, offset))
		}
	}
	return sum
}

// appendRegions appends the target of r in each element of parent.
func (r *reference) appendRegions(regions []region, parent region) []region {
	for offset := r.offset; offset < parent.sizeBytes; offset += parent.reference.elementBytes {
		field := unsafe.Add(parent.start, offset)
		target := region{*(*unsafe.Pointer)(field), r.elementBytes, r}
		if r.isSlice {
			// The header of a slice starts like that of a string.
			if target.sizeBytes *= uintptr(len(*(*string)(field))); target.sizeBytes > maxSliceBytes {
				target.sizeBytes = maxSliceBytes - maxSliceBytes%r.elementBytes
			}
		}
		if target.start != nil && target.sizeBytes > 0 {
			regions = append(regions, target)
		}
	}
	return regions
}
