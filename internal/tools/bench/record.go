package bench

import (
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"
)

const (
	recordVersion   = 2
	coordinatorRole = "coordinator"
	loadRole        = "load"
)

// recordHeader starts a record file, which is a stream of gob values compressed with zstd.
type recordHeader struct {
	Version             int
	Role                string
	ScenarioFingerprint uint64
}

func (w *Workload) computeFingerprint() uint64 {
	digest := xxhash.New()
	fmt.Fprintln(digest, w.Name, w.Seed, w.Regions, w.DaySeconds, w.ReplayStart.Unix(), w.MeasureStart.Unix(), w.ReplayEnd.Unix())
	fmt.Fprintln(digest, w.shardCount, w.dataBytes, w.ValueBytes, len(w.listCanaries()), w.Faults)
	return digest.Sum64()
}

func listRecords(directory string) (paths []string, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == recordExtension {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths, err
}

// writeRecord creates the file before it calls produce, so that a bad path fails before a long replay and not after.
func writeRecord(path string, w *Workload, role string, produce func(*gob.Encoder) error) (err error) {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	compressor, err := zstd.NewWriter(file)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, compressor.Close()) }()
	encoder := gob.NewEncoder(compressor)
	if err := encoder.Encode(recordHeader{recordVersion, role, w.computeFingerprint()}); err != nil {
		return err
	}
	return produce(encoder)
}

func readRecord(path string, w *Workload, consume func(role string, decoder *gob.Decoder) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decompressor, err := zstd.NewReader(file)
	if err != nil {
		return err
	}
	defer decompressor.Close()
	decoder := gob.NewDecoder(decompressor)
	var header recordHeader
	switch err = decoder.Decode(&header); {
	case err != nil:
	case header.Version != recordVersion:
		err = fmt.Errorf("its version is %d: expected %d", header.Version, recordVersion)
	case header.ScenarioFingerprint != w.computeFingerprint():
		err = fmt.Errorf("it is from another scenario than %s", w.Directory)
	default:
		err = consume(header.Role, decoder)
	}
	if err != nil {
		return fmt.Errorf("read the record %s: %w", path, err)
	}
	return nil
}
