// Package cpucache loads linked objects into the CPU's cache. Code that follows pointers waits for one cache miss after
// another. Loading the objects of many roots, one level of pointers at a time, lets those misses overlap.
package cpucache

import (
	"fmt"
	"reflect"
	"strings"
)

// reference is a pointer, a slice or a string at offset within an object, and the references within its elements.
type reference struct {
	offset, elementBytes uintptr
	isSlice              bool
	children             []*reference
}

// Plan names the objects to load with a T.
type Plan[T any] struct{ root reference }

// NewPlan returns the plan that follows paths. A path is a list of field names with dots between them, in which *
// matches every field. It passes through pointers and the elements of slices. NewPlan panics if a field is missing.
func NewPlan[T any](paths ...string) *Plan[T] {
	rootType := reflect.TypeFor[T]()
	plan := &Plan[T]{reference{elementBytes: rootType.Size()}}
	for _, path := range paths {
		plan.root.addPath(rootType, 0, strings.Split(path, "."))
	}
	return plan
}

// addPath follows names from the value of valueType at offset within an element of r.
func (r *reference) addPath(valueType reflect.Type, offset uintptr, names []string) {
	switch kind := valueType.Kind(); {
	case kind == reflect.Pointer || kind == reflect.Slice:
		r.ensureChild(valueType, offset).addPath(valueType.Elem(), 0, names)
	case kind == reflect.String:
		r.ensureChild(reflect.TypeFor[[]byte](), offset)
	case len(names) == 0:
	case names[0] != "*":
		field, found := valueType.FieldByName(names[0])
		if !found || len(field.Index) > 1 {
			panic(fmt.Sprintf("type %v has no direct field %q", valueType, names[0]))
		}
		r.addPath(field.Type, offset+field.Offset, names[1:])
	case kind == reflect.Struct:
		for field := range valueType.Fields() {
			r.addPath(field.Type, offset+field.Offset, names[1:])
		}
	}
}

func (r *reference) ensureChild(childType reflect.Type, offset uintptr) *reference {
	for _, child := range r.children {
		if child.offset == offset {
			return child
		}
	}
	child := &reference{offset: offset, elementBytes: childType.Elem().Size(), isSlice: childType.Kind() == reflect.Slice}
	r.children = append(r.children, child)
	return child
}
