// Package vmclock detects that the virtual machine was restored from a snapshot or migrated. It reads the page of a VMClock
// device, whose layout is that of Linux's include/uapi/linux/vmclock-abi.h.
package vmclock

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// DefaultPath is where Linux creates the device.
const DefaultPath = "/dev/vmclock0"

const (
	expectedMagic, expectedVersion = 0x4b4c4356, 1
	// flagHasGeneration is VMCLOCK_FLAG_VM_GEN_COUNTER_PRESENT.
	flagHasGeneration = 1 << 8
	pageFieldBytes    = int(unsafe.Sizeof(page{}))
)

// page is little-endian. Its sequence lock is unused, because each field is one aligned word that is only tested for a change.
type page struct {
	magic            uint32
	_                uint32
	version          uint16
	_                [6]byte
	disruptionMarker atomic.Uint64
	flags            atomic.Uint64
	_                [72]byte
	generation       atomic.Uint64
}

// Device is a page that stays mapped until the process exits, with its values at Open. It is safe for concurrent use.
type Device struct {
	page                         *page
	disruptionMarker, generation uint64
	hasGeneration                bool
}

// Open maps the device at path.
func Open(path string) (*Device, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Mode().IsRegular() && info.Size() < int64(pageFieldBytes) {
		return nil, fmt.Errorf("%s has %d bytes: expected a VMClock page of at least %d", path, info.Size(), pageFieldBytes)
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, pageFieldBytes, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	mapped := (*page)(unsafe.Pointer(&mapping[0]))
	if magic, version := mapped.magic, mapped.version; magic != expectedMagic || version != expectedVersion {
		err := fmt.Errorf("%s has magic %#x and version %d: expected a VMClock page with %#x and %d", path, magic, version, expectedMagic, expectedVersion)
		return nil, errors.Join(err, unix.Munmap(mapping))
	}
	return &Device{
		page: mapped, disruptionMarker: mapped.disruptionMarker.Load(), generation: mapped.generation.Load(),
		hasGeneration: mapped.flags.Load()&flagHasGeneration != 0,
	}, nil
}

// HasGeneration reports whether the device has a generation counter, which tells a restore from a migration.
func (d *Device) HasGeneration() bool { return d.hasGeneration }

// Stamps identify the periods between disruptions of a machine. The zero value stands for a machine without a device.
type Stamps struct {
	// Memory differs between two calls of Open if a snapshot was restored between them. On a device without a generation
	// counter, a migration changes it too.
	Memory uint64
	// Clock differs after a restore or a migration, during which the monotonic clock may stand still.
	Clock uint64
}

// ComputeStamps returns the stamps at Open.
func (d *Device) ComputeStamps() Stamps {
	name := fmt.Sprintf("disruption-%x", d.disruptionMarker)
	if d.hasGeneration {
		name = fmt.Sprintf("generation-%x", d.generation)
	}
	return Stamps{Memory: xxh3.HashString(name), Clock: xxh3.HashStringSeed(name, d.disruptionMarker)}
}

// findRestore returns an error if the generation counter has changed since Open.
func (d *Device) findRestore() error {
	if generation := d.page.generation.Load(); d.hasGeneration && generation != d.generation {
		return fmt.Errorf("the virtual machine was restored from a snapshot: its generation counter changed from %d to %d", d.generation, generation)
	}
	return nil
}

// findMigration returns an error if the disruption marker has changed since Open.
func (d *Device) findMigration() error {
	if marker := d.page.disruptionMarker.Load(); marker != d.disruptionMarker {
		return fmt.Errorf("the virtual machine was migrated or restored: its disruption marker changed from %d to %d", d.disruptionMarker, marker)
	}
	return nil
}
