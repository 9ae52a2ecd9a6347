package wal

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// pageCacheFS models the page cache of Linux, which outlives a process. The embedded FS is what reads return.
type pageCacheFS struct {
	vfs.FS
	diskContents map[string][]byte
	dirtyWrites  map[string][]cachedWrite
	// The sync after remainingSyncCount successful ones fails, as do all later ones.
	remainingSyncCount int
	// cleansOnFailure makes a failed sync mark its writes clean. Otherwise they stay dirty, as after a kill before the sync.
	cleansOnFailure bool
}

func newPageCacheFS(cleansOnFailure bool) *pageCacheFS {
	return &pageCacheFS{
		FS: vfs.NewMem(), diskContents: map[string][]byte{}, dirtyWrites: map[string][]cachedWrite{},
		remainingSyncCount: math.MaxInt, cleansOnFailure: cleansOnFailure,
	}
}

type cachedWrite struct {
	offset int
	data   []byte
}

type pageCacheFile struct {
	vfs.File
	fs   *pageCacheFS
	path string
}

func (fs *pageCacheFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(path, category, options...)
	return pageCacheFile{file, fs, path}, err
}

func (f pageCacheFile) WriteAt(data []byte, offset int64) (int, error) {
	f.fs.dirtyWrites[f.path] = append(f.fs.dirtyWrites[f.path], cachedWrite{int(offset), slices.Clone(data)})
	return f.File.WriteAt(data, offset)
}

func (f pageCacheFile) SyncData() error {
	if f.fs.remainingSyncCount--; f.fs.remainingSyncCount < 0 {
		if f.fs.cleansOnFailure {
			delete(f.fs.dirtyWrites, f.path)
		}
		return syscall.EIO
	}
	contents := f.fs.diskContents[f.path]
	for _, write := range f.fs.dirtyWrites[f.path] {
		contents = append(contents, make([]byte, max(write.offset+len(write.data)-len(contents), 0))...)
		copy(contents[write.offset:], write.data)
	}
	f.fs.diskContents[f.path] = contents
	delete(f.fs.dirtyWrites, f.path)
	return nil
}

// cloneDisk returns the files as a power loss would leave them.
func (fs *pageCacheFS) cloneDisk(t *testing.T) vfs.FS {
	t.Helper()
	paths, err := fs.List("")
	check(t, err)
	clone := vfs.NewMem()
	for _, path := range paths {
		file, err := clone.Create(path, WriteCategory)
		check(t, err)
		_, err = file.Write(slices.Clone(fs.diskContents[path]))
		check(t, errors.Join(err, file.Close()))
	}
	return clone
}

// Each process ends at a random sync: that of a record, of a seal or of its own recovery.
func TestRecoveredRecordsSurviveALaterPowerLoss(t *testing.T) {
	const segmentBytes = 200
	for name, cleansOnFailure := range map[string]bool{"kill before sync": false, "failed sync": true} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(50) {
				random := rand.New(rand.NewPCG(seed, 0))
				fs := newPageCacheFS(cleansOnFailure)
				check(t, Create(buildOptions(fs, segmentBytes)))
				for range 10 {
					fs.remainingSyncCount = random.IntN(12)
					log, expected, err := openLog(buildOptions(fs, segmentBytes))
					for err == nil {
						if _, actual, err := openLog(buildOptions(fs.cloneDisk(t), segmentBytes)); err != nil || !slices.Equal(actual, expected) {
							t.Fatalf("seed %d: after a power loss, Open returned %d records and error %v, expected %d", seed, len(actual), err, len(expected))
						}
						payload := createPayload(random, 80)
						expected, err = append(expected, string(payload)), appendSynced(log, payload)
					}
					if !errors.Is(err, syscall.EIO) {
						t.Fatalf("seed %d: the log failed with %v, expected EIO", seed, err)
					}
				}
			}
		})
	}
}

func TestRewriteOfAllRecordsClosesEarlierGaps(t *testing.T) {
	fs := newPageCacheFS(true)
	options := buildOptions(fs, 200)
	log := createLog(t, options)
	expected := slices.Repeat([]string{"payload"}, 30)
	for _, payload := range expected {
		check(t, appendSynced(log, []byte(payload)))
	}
	clear(fs.diskContents)
	options.RewritesAllRecords = true
	_, _, err := openLog(options)
	check(t, err)
	if _, actual, err := openLog(buildOptions(fs.cloneDisk(t), 200)); !slices.Equal(actual, expected) {
		t.Errorf("after a power loss, Open returned %d records and error %v, expected %d", len(actual), err, len(expected))
	}
}
