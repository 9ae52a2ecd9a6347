// Package backuprepository reads and writes the objects of backups in an object store:
//
//	backups/ID                        the Summary of each backup
//	claims/ID-*                       the cluster and the namespace of a first backup
//	leases/ID-*                       a restore in another cluster
//	NAMESPACE/cluster/ID-*            its ClusterData and its marker
//	NAMESPACE/partition-N/ID-*        manifests, checkpoints and layers
//
// A key starts with the id of the backup that wrote it. Manifests and layers end with a random suffix, so a stale writer
// replaces none. docs/internals/backup-jobs.md describes the format.
package backuprepository

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/proto"

	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/operation"
	"sunkv/internal/platform/objectstore"
	"sunkv/internal/platform/peer"
)

const (
	summaryDirectory = "backups"
	idLayout         = "20060102-150405.000"
	// maxMetadataBytes limits a metadata object, compressed or not.
	maxMetadataBytes = 1 << 30
)

// FormatID returns the id of a backup that starts at this time. Ids sort by time.
func FormatID(startMs int64) string { return time.UnixMilli(startMs).UTC().Format(idLayout) }

// IsID reports whether FormatID can return text.
func IsID(text string) bool {
	start, err := time.Parse(idLayout, text)
	return err == nil && FormatID(start.UnixMilli()) == text
}

// FormatPartitionDirectory returns the directory of the manifests and layers of a partition.
func FormatPartitionDirectory(namespace string, partitionIndex int) string {
	return fmt.Sprintf("%s/partition-%d", namespace, partitionIndex)
}

// FormatClusterDirectory returns the directory of the markers and of the objects with ClusterData.
func FormatClusterDirectory(namespace string) string { return namespace + "/cluster" }

// NewKey returns an unused key in directory for an object of the backup id.
func NewKey(directory, id, extension string) string {
	return fmt.Sprintf("%s/%s-%s.%s", directory, id, rand.Text()[:16], extension)
}

// FindWriterID returns the id that NewKey has put into key.
func FindWriterID(key string) string {
	name := path.Base(key)
	return name[:min(len(name), len(idLayout))]
}

// Repository is one destination. It is safe for concurrent use.
type Repository struct {
	store objectstore.Store
	// location is the URL, and name is that without parameters.
	location, name string
	cipher         Cipher
	// movedLayers holds the argument of WithMovedLayers.
	movedLayers map[string]ObjectLocation
}

// Open returns the Repository at location, whose objects other than summaries pass through cipher. It sends no request.
func Open(location string, cipher Cipher) (*Repository, error) {
	store, err := objectstore.Open(location)
	name, _, _ := strings.Cut(location, "?")
	return &Repository{store: store, location: location, name: strings.TrimSuffix(name, "/"), cipher: cipher}, err
}

// IsUnrecoverable reports whether err is about a missing or damaged object, or about the configuration.
func IsUnrecoverable(err error) bool {
	return errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, objectstore.ErrConfiguration) || errors.Is(err, backupfile.ErrDamaged)
}

// nameObject adds the object's URL to err, unless that is nil.
func (r *Repository) nameObject(key string, err error) error {
	if err == nil {
		return nil
	}
	location := r.resolveKey(key)
	return fmt.Errorf("%s/%s: %w", location.Repository.name, location.Key, err)
}

// ListObjects returns the size of each object in directory, by key.
func (r *Repository) ListObjects(ctx context.Context, directory string) (map[string]int64, error) {
	sizes, err := r.store.List(ctx, directory)
	return sizes, r.nameObject(directory, err)
}

// CheckExists reads the first byte of the object key.
func (r *Repository) CheckExists(ctx context.Context, key string) error {
	object, err := r.store.Open(ctx, key)
	if err == nil {
		defer object.Close()
		_, err = io.ReadFull(object, make([]byte, 1))
	}
	return r.nameObject(key, err)
}

// message is a generated protobuf message.
type message interface {
	SizeVT() int
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// computeDigest covers key too, which reveals an object that was copied over another.
func computeDigest(key string, block []byte) []byte {
	hash := sha256.New()
	hash.Write([]byte(key))
	hash.Write(block)
	return hash.Sum(nil)
}

// WriteMessage stores the digest of content, followed by content as an S2 block.
func (r *Repository) WriteMessage(ctx context.Context, key string, content message) error {
	if sizeBytes := content.SizeVT(); s2.MaxEncodedLen(sizeBytes) > maxMetadataBytes-sha256.Size || sizeBytes > maxMetadataBytes {
		return r.nameObject(key, operation.NewError(operation.ErrInvalid, "it has %d bytes: expected less than the %d that a restore reads", sizeBytes, maxMetadataBytes))
	}
	block := s2.Encode(nil, peer.Marshal(content))
	_, err := r.writeObject(ctx, key, uint64(len(block)), func(output io.Writer) error {
		_, err := output.Write(append(computeDigest(key, block), block...))
		return err
	})
	return err
}

// ReadMessage reads the object of WriteMessage into content.
func (r *Repository) ReadMessage(ctx context.Context, key string, content message) (err error) {
	defer func() { err = r.nameObject(key, err) }()
	input, err := r.openObject(ctx, key)
	if err != nil {
		return err
	}
	defer input.Close()
	stored, err := io.ReadAll(io.LimitReader(input, maxMetadataBytes))
	if err != nil {
		return err
	}
	if len(stored) < sha256.Size || !bytes.Equal(stored[:sha256.Size], computeDigest(key, stored[sha256.Size:])) {
		return fmt.Errorf("%w: its checksum does not match", backupfile.ErrDamaged)
	}
	block := stored[sha256.Size:]
	if length, err := s2.DecodedLen(block); err != nil || length > maxMetadataBytes {
		return fmt.Errorf("%w: it does not expand to at most %d bytes", backupfile.ErrDamaged, maxMetadataBytes)
	}
	encoded, err := s2.Decode(nil, block)
	if err == nil {
		err = content.UnmarshalVT(encoded)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", backupfile.ErrDamaged, err)
	}
	return nil
}

// withoutCipher returns the view of r in which summaries are stored.
func (r *Repository) withoutCipher() *Repository {
	return &Repository{store: r.store, location: r.location, name: r.name}
}

// HasSummary reports whether summary is stored. It returns ErrConflict if its id has another content.
func (r *Repository) HasSummary(ctx context.Context, summary *Summary) (bool, error) {
	switch stored, err := r.ReadSummary(ctx, summary.Id); {
	case errors.Is(err, objectstore.ErrNotFound):
		return false, nil
	case err != nil:
		return false, err
	case !proto.Equal(stored, summary):
		return false, operation.NewError(operation.ErrConflict, "an earlier run of this job has written the backup %s, which is never overwritten", summary.Id)
	}
	return true, nil
}

// WriteSummary makes the backup of summary visible. It never replaces a summary.
func (r *Repository) WriteSummary(ctx context.Context, summary *Summary) error {
	if isStored, err := r.HasSummary(ctx, summary); isStored || err != nil {
		return err
	}
	return r.withoutCipher().WriteMessage(ctx, path.Join(summaryDirectory, summary.Id), summary)
}

// ReadSummary returns the Summary of the backup id.
func (r *Repository) ReadSummary(ctx context.Context, id string) (*Summary, error) {
	summary := &Summary{}
	return summary, r.withoutCipher().ReadMessage(ctx, path.Join(summaryDirectory, id), summary)
}

// ListIDs returns the ids of all backups, newest first.
func (r *Repository) ListIDs(ctx context.Context) (ids []string, err error) {
	sizes, err := r.ListObjects(ctx, summaryDirectory)
	for _, key := range slices.Backward(slices.Sorted(maps.Keys(sizes))) {
		if id := path.Base(key); IsID(id) {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// Add includes other, which may be nil, in t.
func (t *Totals) Add(other *Totals) {
	t.ShardCount += other.GetShardCount()
	t.SucceededCount += other.GetSucceededCount()
	t.FailedCount += other.GetFailedCount()
	t.SizeBytes += other.GetSizeBytes()
	t.TransferredBytes += other.GetTransferredBytes()
	t.ReadBytes += other.GetReadBytes()
}

// SumTotals returns the sum over partitions.
func SumTotals(partitions []*Partition) *Totals {
	sum := &Totals{}
	for _, partition := range partitions {
		sum.Add(partition.Totals)
	}
	return sum
}

// AreComplete reports whether all shards of partitions are known, and none has failed.
func AreComplete(partitions []*Partition) bool {
	return !slices.ContainsFunc(partitions, func(partition *Partition) bool { return partition.Error != "" || partition.Totals.GetFailedCount() > 0 })
}

// Name returns the shard's name.
func (s *Shard) Name() string { return string(s.GetHeader().GetName()) }
