package wal

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"sunkv/internal/storage"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func buildOptions(fileSystem vfs.FS, segmentBytes int64) Options {
	return Options{FileSystem: fileSystem, SegmentBytes: segmentBytes, Salt: 7}
}

func openLog(options Options) (log *Log, payloads []string, err error) {
	log, err = Open(options, func(_ Position, payload []byte) error {
		payloads = append(payloads, string(payload))
		return nil
	}, func(_, _ Position) error { return nil })
	return log, payloads, err
}

func createLog(t testing.TB, options Options) *Log {
	t.Helper()
	check(t, Create(options))
	log, _, err := openLog(options)
	check(t, err)
	return log
}

func createPayload(random *rand.Rand, maxBytes int) []byte {
	payload := make([]byte, 1+random.IntN(maxBytes))
	for index := range payload {
		payload[index] = byte(random.Uint32())
	}
	return payload
}

func appendSynced(log *Log, payload []byte) error {
	_, end, err := log.Append(payload)
	return errors.Join(err, log.Sync(end))
}

func modifyFile(t *testing.T, fileSystem vfs.FS, path string, modify func(contents []byte) []byte) {
	t.Helper()
	file, err := fileSystem.Open(path)
	check(t, err)
	contents, err := io.ReadAll(file)
	check(t, errors.Join(err, file.Close()))
	file, err = fileSystem.OpenReadWrite(path, WriteCategory)
	check(t, err)
	_, err = file.WriteAt(modify(contents), 0)
	check(t, errors.Join(err, file.Close()))
}

// Each generation continues on what a crash during the previous one has left, with any subset of its unsynced blocks.
func TestRepeatedCrashesKeepAPrefixWithAllSyncedRecords(t *testing.T) {
	for seed := range uint64(100) {
		random, fileSystem := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		check(t, Create(buildOptions(fileSystem, 0)))
		var appended []string
		requiredCount := 0
		for range 8 {
			running, syncedCount, crashStep := fileSystem, requiredCount, random.IntN(25)
			recordCrash := func(operation errorfs.Op) error {
				if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && crashStep >= 0 {
					fileSystem = running.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
					requiredCount, crashStep = syncedCount, crashStep-1
				}
				return nil
			}
			log, recovered, err := openLog(buildOptions(errorfs.Wrap(running, errorfs.InjectorFunc(recordCrash)), 48<<10))
			if err != nil || len(recovered) < requiredCount || len(recovered) > len(appended) || !slices.Equal(recovered, appended[:len(recovered)]) {
				t.Fatalf("seed %d: recovered %d records with error %v, expected a prefix of %d to %d", seed, len(recovered), err, requiredCount, len(appended))
			}
			for appended, syncedCount = recovered, len(recovered); crashStep >= 0; {
				payload := bytes.Repeat(createPayload(random, 1), 3000)
				_, end, err := log.Append(payload)
				check(t, errors.Join(err, log.WriteIfDue(end)))
				if appended = append(appended, string(payload)); random.IntN(4) == 0 {
					check(t, log.Sync(end))
					syncedCount = len(appended)
				}
			}
			check(t, log.Close())
		}
	}
}

func TestRemainsOfATornTailNeverFollowNewRecords(t *testing.T) {
	options := buildOptions(vfs.NewMem(), 1<<20)
	log := createLog(t, options)
	_, _, err := log.Append([]byte("torn"))
	check(t, errors.Join(err, appendSynced(log, []byte("remains"))))
	modifyFile(t, options.FileSystem, options.formatPath(1), func(contents []byte) []byte {
		return bytes.Replace(contents, []byte("torn"), make([]byte, 4), 1)
	})
	log, _, err = openLog(options)
	check(t, err)
	check(t, appendSynced(log, []byte("next")))
	if _, payloads, err := openLog(options); !slices.Equal(payloads, []string{"next"}) {
		t.Errorf("Open returned the payloads %q and error %v", payloads, err)
	}
}

func TestEveryDamagedByteIsDetectedOrHarmless(t *testing.T) {
	random, fileSystem := rand.New(rand.NewPCG(1, 0)), vfs.NewCrashableMem()
	log := createLog(t, buildOptions(fileSystem, 300))
	var expected []string
	for range 20 {
		expected = append(expected, string(createPayload(random, 40)))
		check(t, appendSynced(log, []byte(expected[len(expected)-1])))
	}
	crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{})
	check(t, log.Close())
	// After a crash, damage to the last write cannot be told from a write that the crash has interrupted.
	for source, requiredCount := range map[*vfs.MemFS]int{crashed: len(expected) - 1, fileSystem: len(expected)} {
		for segment := uint32(1); segment <= log.End().Segment(); segment++ {
			for offset := range 400 {
				options := buildOptions(source.CrashClone(vfs.CrashCloneCfg{}), 300)
				modifyFile(t, options.FileSystem, options.formatPath(segment), func(contents []byte) []byte {
					contents[offset%len(contents)] ^= 1 << random.IntN(8)
					return contents
				})
				_, actual, err := openLog(options)
				if !errors.Is(err, storage.ErrCorruptStore) && (err != nil || len(actual) < requiredCount || !slices.Equal(actual, expected[:len(actual)])) {
					t.Fatalf("with byte %d of segment %d damaged, Open returned %d of %d records and error %v", offset, segment, len(actual), len(expected), err)
				}
			}
		}
	}
}

func TestReadReturnsUnsyncedBytesAndDetectsDamage(t *testing.T) {
	options, payload := buildOptions(vfs.NewMem(), 1<<20), []byte("header and value")
	log := createLog(t, options)
	defer log.Close()
	start, _, err := log.Append(payload[:4], payload[4:])
	check(t, err)
	extent := NewExtent(start+11, payload[11:])
	if value, err := log.Read(extent, nil); string(value) != "value" || err != nil {
		t.Errorf("Read returned %q and error %v", value, err)
	}
	modifyFile(t, options.FileSystem, options.formatPath(1), func(contents []byte) []byte {
		return bytes.Replace(contents, []byte("value"), []byte("vague"), 1)
	})
	if _, err := log.Read(extent, nil); !errors.Is(err, storage.ErrCorruptStore) {
		t.Errorf("Read of damaged bytes returned %v, expected storage.ErrCorruptStore", err)
	}
}

func TestFailedSyncIsNeverRepeated(t *testing.T) {
	var injected error
	log := createLog(t, buildOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error { return injected })), 1<<20))
	defer log.Close()
	for _, injected = range []error{syscall.EIO, nil} {
		if err := appendSynced(log, []byte("payload")); !errors.Is(err, syscall.EIO) {
			t.Errorf("with the injected error %v, a synced append returned %v, expected EIO", injected, err)
		}
	}
}

func TestConcurrentWritersReadTheirRecordsAcrossSeals(t *testing.T) {
	const writerCount, recordCount = 4, 300
	options := buildOptions(vfs.NewMem(), 4<<10)
	log := createLog(t, options)
	var writers sync.WaitGroup
	for writer := range uint64(writerCount) {
		writers.Go(func() {
			random := rand.New(rand.NewPCG(writer, 0))
			for range recordCount {
				payload := createPayload(random, 500)
				start, end, err := log.Append(payload)
				writeErr := []func(Position) error{log.Sync, log.WriteIfDue}[random.IntN(2)](end)
				value, readErr := log.Read(NewExtent(start, payload), nil)
				if err = errors.Join(err, writeErr, readErr); err != nil || !bytes.Equal(value, payload) {
					t.Errorf("the record at %x differs, with error %v", start, err)
				}
			}
		})
	}
	writers.Wait()
	check(t, log.Close())
	if _, payloads, err := openLog(options); len(payloads) != writerCount*recordCount {
		t.Errorf("Open returned %d records and error %v, expected %d", len(payloads), err, writerCount*recordCount)
	}
}
