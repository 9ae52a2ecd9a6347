//go:build !amd64

package cpucache

import "unsafe"

func prefetchBytes(unsafe.Pointer, uintptr) {}
