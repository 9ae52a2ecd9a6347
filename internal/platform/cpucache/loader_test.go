package cpucache

import (
	"maps"
	"testing"
	"unsafe"
)

type leaf struct{ data []byte }

type tree struct {
	count          int
	inline         struct{ first, second, absent *leaf }
	leaves         []*leaf
	empty, ignored []byte
}

func TestLoaderReachesExactlyThePlannedMemory(t *testing.T) {
	root := &tree{count: 1, leaves: []*leaf{{make([]byte, 3)}, nil, {make([]byte, 4*maxSliceBytes)}}, empty: []byte{}, ignored: []byte{1}}
	root.inline.first, root.inline.second, root.inline.absent = &leaf{[]byte{1}}, &leaf{}, nil
	var loader Loader
	plan := NewPlan[tree]("count", "inline.*", "leaves.data", "leaves", "empty")
	plan.Queue(&loader, nil)
	plan.Queue(&loader, root)
	loader.loadLevels()
	actual := map[unsafe.Pointer]uintptr{}
	for _, loaded := range loader.regions {
		actual[loaded.start] += loaded.sizeBytes
	}
	const leafBytes = unsafe.Sizeof(leaf{})
	expected := map[unsafe.Pointer]uintptr{
		unsafe.Pointer(root): unsafe.Sizeof(*root), unsafe.Pointer(root.inline.first): leafBytes, unsafe.Pointer(root.inline.second): leafBytes,
		unsafe.Pointer(&root.leaves[0]): 3 * unsafe.Sizeof(root), unsafe.Pointer(root.leaves[0]): leafBytes, unsafe.Pointer(root.leaves[2]): leafBytes,
		unsafe.Pointer(&root.leaves[0].data[0]): 3, unsafe.Pointer(&root.leaves[2].data[0]): maxSliceBytes,
	}
	if !maps.Equal(actual, expected) {
		t.Errorf("loaded %v, expected %v", actual, expected)
	}
}

func TestPlanRefusesMissingField(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("NewPlan accepted the path leaves.missing")
		}
	}()
	NewPlan[tree]("leaves.missing")
}
