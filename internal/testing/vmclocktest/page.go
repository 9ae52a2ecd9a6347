// Package vmclocktest creates an ordinary file in place of a VMClock device.
package vmclocktest

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"
)

// These are the offsets of fields in Linux's struct vmclock_abi.
const (
	MagicOffset            = 0
	VersionOffset          = 8
	DisruptionMarkerOffset = 16
	FlagsOffset            = 24
	GenerationOffset       = 104
)

// Page is such a file.
type Page struct {
	Path string
	t    testing.TB
}

// CreatePage returns a page of version 1 with a generation counter. That and its disruption marker are 0.
func CreatePage(t testing.TB) Page {
	t.Helper()
	const pageBytes, flagHasGeneration = 4096, 1 << 8
	page, content := Page{Path: filepath.Join(t.TempDir(), "vmclock"), t: t}, make([]byte, pageBytes)
	binary.LittleEndian.PutUint32(content[copy(content, "VCLK"):], pageBytes)
	if err := os.WriteFile(page.Path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	page.WriteWord(VersionOffset, 1)
	page.WriteWord(FlagsOffset, flagHasGeneration)
	return page
}

// WriteWord changes the 8 bytes at offset in place, so that existing mappings see value.
func (p Page) WriteWord(offset int64, value uint64) {
	p.t.Helper()
	file, err := os.OpenFile(p.Path, os.O_WRONLY, 0)
	if err != nil {
		p.t.Fatal(err)
	}
	defer file.Close()
	if _, err := file.WriteAt(binary.LittleEndian.AppendUint64(nil, value), offset); err != nil {
		p.t.Fatal(err)
	}
}
