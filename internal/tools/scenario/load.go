package scenario

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/platform/csvtable"
)

const configFileName = "scenario.json"

var shardColumns = []string{"shard", "home_region", "size_bytes"}

// Shard is a row of shards.csv.
type Shard struct {
	Name       string
	HomeRegion string
	SizeBytes  int64
}

// Scenario is a loaded directory. Demand stays on disk: stream it with ReadDemand.
type Scenario struct {
	Config
	Directory string
	Shards    []Shard
	Hints     []demandcsv.Hint
	// Faults are sorted by time.
	Faults []Fault

	shardIndexes map[string]int
}

// Load reads and validates everything in directory but the demand.
func Load(directory string) (*Scenario, error) {
	s, err := LoadWithoutShards(directory)
	if err != nil {
		return nil, err
	}
	if s.Shards, err = csvtable.Collect(readTable(directory, "shards", s.readShards)); err != nil {
		return nil, err
	}
	if _, err = findTable(directory, "demand"); err != nil {
		return nil, err
	}
	return s, nil
}

// LoadWithoutShards reads and validates the configuration, the hints and the faults in directory.
func LoadWithoutShards(directory string) (*Scenario, error) {
	s := &Scenario{Directory: directory, shardIndexes: map[string]int{}}
	err := s.loadConfig()
	if err != nil {
		return nil, err
	}
	if s.Hints, err = csvtable.Collect(readTable(directory, "hints", s.readHints)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if s.Faults, err = csvtable.Collect(readTable(directory, "faults", s.readFaults)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	slices.SortStableFunc(s.Faults, func(a, b Fault) int { return a.Time.Compare(b.Time) })
	return s, nil
}

// ShardIndex returns the index of a shard in Shards.
func (s *Scenario) ShardIndex(name string) (int, bool) {
	index, ok := s.shardIndexes[name]
	return index, ok
}

// ReadDemand streams all demand rows, history first. Each call reads the file again. An unknown shard or region, or a
// row out of order, is an error, and nothing follows an error.
func (s *Scenario) ReadDemand() iter.Seq2[demandcsv.Row, error] {
	return readTable(s.Directory, "demand", func(input io.Reader) iter.Seq2[demandcsv.Row, error] {
		return demandcsv.ReadRowsWith(input, demandcsv.Constraints{Regions: s.Regions, HasShard: s.hasShard, IsSorted: true})
	})
}

func (s *Scenario) hasShard(name string) bool {
	_, ok := s.shardIndexes[name]
	return ok
}

func (s *Scenario) loadConfig() error {
	path := filepath.Join(s.Directory, configFileName)
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := json.NewDecoder(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	decoder.DisallowUnknownFields()
	if err = decoder.Decode(&s.Config); err == nil {
		err = s.Validate()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (s *Scenario) readShards(input io.Reader) iter.Seq2[Shard, error] {
	return csvtable.Read(input, shardColumns, func(record *csvtable.Record) Shard {
		shard := Shard{Name: strings.Clone(record.Text(0)), HomeRegion: record.Choice(1, s.Regions), SizeBytes: record.Count(2)}
		if s.hasShard(shard.Name) || strings.Contains(shard.Name, "}") {
			record.Reject(0, "a unique name without }")
		}
		s.shardIndexes[shard.Name] = len(s.shardIndexes)
		return shard
	})
}

func (s *Scenario) readHints(input io.Reader) iter.Seq2[demandcsv.Hint, error] {
	return demandcsv.ReadHints(input, s.Regions...)
}

func (s *Scenario) readFaults(input io.Reader) iter.Seq2[Fault, error] {
	return csvtable.Read(input, faultColumns, s.parseFault)
}

// findTable returns the path of name.csv or name.csv.gz.
func findTable(directory, name string) (string, error) {
	plainPath := filepath.Join(directory, name+".csv")
	_, plainErr := os.Stat(plainPath)
	_, gzipErr := os.Stat(plainPath + ".gz")
	switch {
	case plainErr == nil && gzipErr == nil:
		return "", fmt.Errorf("both %s and %s.gz exist: remove one", plainPath, plainPath)
	case gzipErr == nil:
		return plainPath + ".gz", nil
	}
	return plainPath, plainErr
}

func readTable[T any](directory, name string, read func(io.Reader) iter.Seq2[T, error]) iter.Seq2[T, error] {
	path, err := findTable(directory, name)
	if err != nil {
		return func(yield func(T, error) bool) { yield(*new(T), err) }
	}
	return csvtable.ReadFile(path, read)
}
