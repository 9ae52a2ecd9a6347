package backuprepository

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path"
	"strconv"
	"strings"

	"sunkv/internal/platform/objectstore"
)

// A layer moves to another destination under another key, because two URLs can name one store. That key has the name of the
// original, the number of moves and the region, so a repeated or a stale move writes the same objects and manifests.

const (
	layerSuffix = ".layer"
	// maxMoveCount bounds the work for an object with an arbitrary name.
	maxMoveCount = 1 << 16
)

// parseCopyKey returns the base name of the original of the layer key, without its suffix, and the number of moves since.
func parseCopyKey(key string) (originalName string, moveCount int) {
	originalName, move, _ := strings.Cut(strings.TrimSuffix(path.Base(key), layerSuffix), "-move")
	countText, _, _ := strings.Cut(move, "-")
	moveCount, _ = strconv.Atoi(countText) // An original has none.
	return originalName, moveCount
}

// FindMoveCount returns the number of moves that have led to the layer key.
func FindMoveCount(key string) int {
	_, moveCount := parseCopyKey(key)
	return moveCount
}

// FormatCopyKey returns the key in directory that the layer key has in the destination of region, after moveCount moves in all.
func FormatCopyKey(directory, key, region string, moveCount int) string {
	originalName, _ := parseCopyKey(key)
	sum := sha256.Sum256([]byte(region))
	return fmt.Sprintf("%s/%s-move%d-%x%s", directory, originalName, moveCount, sum[:4], layerSuffix)
}

// formatMoveReference returns the entry of AddReferences that protects the copies of originalName after more than moveCount moves.
func formatMoveReference(originalName string, moveCount int) string {
	return originalName + "#" + strconv.Itoa(moveCount)
}

// isReferenced reports whether AddReferences has added key, or the same layer after fewer moves. A manifest can thus
// change to a copy during a deletion, and the copies of another destination's move remain.
func isReferenced(references map[string]bool, key string) bool {
	originalName, moveCount := parseCopyKey(key)
	for earlierCount := range min(moveCount, maxMoveCount) {
		if references[formatMoveReference(originalName, earlierCount)] {
			return true
		}
	}
	return references[key]
}

// ObjectLocation is an object's destination and key.
type ObjectLocation struct {
	Repository *Repository
	Key        string
}

func (l ObjectLocation) open(ctx context.Context) (io.ReadCloser, error) {
	return l.Repository.store.Open(ctx, l.Key)
}

// WithMovedLayers returns a view of r that reads each layer of locationsByKey from its location there.
func (r *Repository) WithMovedLayers(locationsByKey map[string]ObjectLocation) *Repository {
	view := *r
	view.movedLayers = locationsByKey
	return &view
}

func (r *Repository) resolveKey(key string) ObjectLocation {
	return cmp.Or(r.movedLayers[key], ObjectLocation{Repository: r, Key: key})
}

// copyObject writes the result of open for key to output.
func (r *Repository) copyObject(ctx context.Context, key string, open func(ObjectLocation, context.Context) (io.ReadCloser, error), output io.Writer) error {
	object, err := open(r.resolveKey(key), ctx)
	if err == nil {
		defer object.Close()
		_, err = io.Copy(output, object)
	}
	return r.nameObject(key, err)
}

// CopyLayer succeeds once it has read the same bytes from layer and from targetKey in target. It copies an encrypted layer
// as it is, and passes any other through the cipher of target. It never replaces an object. All bytes that it reads pass
// through a result of limitWriter.
func (r *Repository) CopyLayer(ctx context.Context, layer *Layer, target *Repository, targetKey string, limitWriter func(io.Writer) io.Writer) error {
	object, isEncrypted, err := r.resolveKey(layer.Key).openAndDetectEncryption(ctx)
	if err != nil {
		return r.nameObject(layer.Key, err)
	}
	object.Close()
	openTarget := ObjectLocation.openCopy
	if isEncrypted {
		target, openTarget = target.withoutCipher(), ObjectLocation.open
	}
	expected, actual := sha256.New(), sha256.New()
	err = target.CheckExists(ctx, targetKey)
	isNew := errors.Is(err, objectstore.ErrNotFound)
	if isNew {
		_, err = target.writeObject(ctx, targetKey, layer.StoredBytes, func(output io.Writer) error {
			return r.copyObject(ctx, layer.Key, ObjectLocation.open, limitWriter(io.MultiWriter(output, expected)))
		})
	} else if err == nil {
		err = r.copyObject(ctx, layer.Key, ObjectLocation.open, limitWriter(expected))
	}
	if err == nil {
		err = target.copyObject(ctx, targetKey, openTarget, limitWriter(actual))
	}
	if err != nil || bytes.Equal(expected.Sum(nil), actual.Sum(nil)) {
		return err
	}
	if err = errors.New("it differs from the layer " + layer.Key); isNew {
		err = errors.Join(err, target.store.Delete(ctx, targetKey))
	}
	return target.nameObject(targetKey, err)
}
